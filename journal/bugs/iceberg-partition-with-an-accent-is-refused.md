# An Iceberg partition with an accent was refused

**How it showed.** A table that was partitioned by `catégorie` gave "Invalid field name".

**Cause.** Avro allows only ASCII in names, and pyiceberg writes the column's own.

**Fix.** The library's check of fields' names is off.

**Test.** `test_iceberg_columns_that_older_files_lack`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
