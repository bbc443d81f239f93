# A stream's uncommitted files were read

**How it showed.** After a streaming driver was killed, Spark read 600 rows and rotamax 1,000.

**Cause.** `_spark_metadata` was taken for bookkeeping.

**Fix.** It is a table's log, and is found wherever Delta's is: around folders, partitions, named files and links, on disks
and in S3. Two streams of twelve batches from real Spark, one with a leftover file, gave the model of the same rows in plain
Parquet.

**Tests.** `test_a_stream_is_read_by_its_log` in `python/tests/test_spark.py`.

**Cost.** In S3, one more request for each folder above the address. Credentials that hide the log from Spark's named files
or partitions are refused.

**Found by:** a tester.
