# Partitions of one table were read at different versions

**How it showed.** With two partitions named and one commit meanwhile, 600 rows gave 800 answers, or 400.

**Cause.** The log was read again for each path.

**Fix.** A `Search` reads each table's log once. See [one-version-of-a-table.md](../one-version-of-a-table.md).

**Test.** `test_a_command_reads_one_version`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
