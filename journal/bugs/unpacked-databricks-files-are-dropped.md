# Unpacked or backfilled files were left out in silence

**How it showed.** After `gunzip` of a committed Databricks file, 300 of 600 rows trained. A partition that a batch job had
added to a Spark stream's folder was left out too.

**Cause.** Every file whose exact name was not in the marks or the log was taken for a leftover.

**Fix.** The marks now match a name in any compression, and a copy counts only if the committed file is gone. A stream's
folder is refused if an unlogged file is not named as a stream's are, or has a `_SUCCESS` beside or above it.

**Tests.** The case of this name in `tests/bugs`, and `test_a_stream_is_read_by_its_log` in `python/tests/test_spark.py`.

**Cost.** A stream's local folder is now walked as well. A backfill that has Spark's names and no `_SUCCESS` looks like a
leftover and is still left out, as Spark leaves it out.

**Found by:** a tester.
