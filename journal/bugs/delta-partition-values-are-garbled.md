# Delta partitions' values came from the folders' names

**How it showed.** A table from deltalake 1.0.2, which escapes its folders' names twice, trained the class `K%C3%BCche`.

**Cause.** The log's values were dropped. Delta's protocol says that they "must be read from the transaction log", and that
an empty string is a null.

**Fix.** Each piece carries its file's values from the log. Binary values that deltalake spells as `\u00XX` are decoded.
Tables with random prefixes in place of partitions' folders no longer need to be refused.

**Tests.** `test_partitions_values_come_from_the_log` in `python/tests/test_delta.py`.

**Cost.** A field in each piece, in messages and in an upload's record.

**Found by:** a tester.
