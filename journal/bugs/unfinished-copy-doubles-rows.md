# Hadoop's unfinished copy was read as data

**How it showed.** `part-0.csv._COPYING_` beside `part-0.csv` made 500 rows of 400.

**Cause.** Only the start of a name marked bookkeeping.

**Fix.** That ending does too, as it does for Spark.

**Tests.** `test_only_finished_and_committed_files_are_read` in `python/tests/test_spark.py`.

**Cost.** None.

**Found by:** a tester.
