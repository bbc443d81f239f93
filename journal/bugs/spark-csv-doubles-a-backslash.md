# Spark's CSV gave labels with two backslashes

**How it showed.** Spark writes `Home\Mugs, Cups` as `"Home\\Mugs, Cups"`, and that trained a class with both backslashes.

**Cause.** The row is valid in two ways, but was refused only if another row had `\"`.

**Fix.** It is refused unless its own table rules Spark out, by a doubled quote or a single backslash within quotes. Only
columns that are read count. With `--format spark-csv`, real Spark's files gave the model of its Parquet.

**Other options.** Spark's names for its files cannot decide it, because with the option `escape` it writes RFC 4180 under
the same names.

**Tests.** `test_two_backslashes_in_quotes_need_evidence_from_their_own_table` in `python/tests/test_spark.py`.

**Cost.** A file from another writer that has only such pairs now needs `--format multiline-csv`.

**Found by:** a tester.
