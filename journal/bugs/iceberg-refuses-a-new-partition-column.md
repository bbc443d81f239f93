# An Iceberg table with a new partition column was refused

**How it showed.** A column was added and then partitioned by, and the older files were refused for lacking it.

**Cause.** A file may leave out its partition's columns, so any file that lacked a column of any partitioning was refused.

**Fix.** Only a file whose own partitioning has the column is refused. In the others it is null.

**Test.** `test_iceberg_columns_that_older_files_lack`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
