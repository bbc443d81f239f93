# Answers replaced a data file of the table that was read

**How it showed.** `predict METADATA --out DATA-FILE` replaced an Iceberg table's 300 rows with answers, and ended with 0.

**Cause.** The guard compared the output with the named paths and with the files of named folders. A metadata file is neither the
table's folder nor one of its data files. Files of earlier versions and of other partitions were as unguarded.

**Fix.** `check_outside_data` looks for a table's log in the folders above the output, on a disk or in a bucket. It refuses the
output if any of the data is in that table.

**Test.** `test_no_output_lands_in_a_table_that_is_read`.

**Cost.** One round of listings, if the output is in the data's bucket.

**Found by:** a tester of Delta and Iceberg tables.
