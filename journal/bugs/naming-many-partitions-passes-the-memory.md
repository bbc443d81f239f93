# Naming many partitions passed the memory limit

**How it showed.** `table/day=*` of 365 days took 425 MiB under `--memory 128MiB`, and a cluster refused it.

**Cause.** Each path kept a copy of the table's list of files.

**Fix.** A `Search` reads each table's log once. See [one-version-of-a-table.md](../one-version-of-a-table.md).

**Test.** `test_a_command_reads_one_version` shows that one listing reads a log once.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
