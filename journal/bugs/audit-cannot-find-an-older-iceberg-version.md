# `audit` could not find an older Iceberg version

**How it showed.** After 111 commits it said that the table had no version 1, whose file was still there.

**Cause.** A metadata file names only the last 100 before it, and only one was read.

**Fix.** The reader goes back through as many files as it needs. It never picks a file by its number alone, since a failed commit
may have left one with the same.

**Test.** `test_a_model_of_many_tables_passes_its_audit`.

**Cost.** One more file is read for each 100 commits.

**Found by:** a tester of Delta and Iceberg tables.
