# An Iceberg column took the values of its twin

**How it showed.** `Brand`, which was added later, had the values of `brand` in 300 of 400 rows.

**Cause.** A name was looked for among one file's columns, and then without its case.

**Fix.** It is looked for among all the table's columns, so it means the same one in every file.

**Test.** `test_iceberg_columns_that_older_files_lack`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
