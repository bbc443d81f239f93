# An honest model of several tables failed its audit

**How it showed.** After one append, a model of five Delta tables, or of two Iceberg tables, failed with status 4.

**Cause.** A model recorded only four tables. A table that was named by its metadata file ignored the recorded version.

**Fix.** A model records 256 tables, and each named metadata file leads back to its table's version. If a model could not record
all its tables, other rows give status 2, and not a failed audit.

**Test.** `test_a_model_of_many_tables_passes_its_audit`.

**Cost.** A manifest and a job's record have a line for each table.

**Found by:** a tester of Delta and Iceberg tables.
