# A table inside a table was read too in a bucket

**How it showed.** A table of 400 rows with another under `backup/` gave 1,000 rows from a bucket, and 400 from a disk.

**Cause.** A bucket's listing kept every table that had a log.

**Fix.** It drops those that are inside another, as the walk of a disk does.

**Test.** `test_a_table_inside_a_table_is_left_out`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
