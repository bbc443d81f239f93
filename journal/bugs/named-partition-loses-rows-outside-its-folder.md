# A named partition lost the rows outside its folder

**How it showed.** Once column mapping was on, `table/country=de` gave 100 of its 500 rows in silence.

**Cause.** Files were chosen by their paths. Writers of a table that maps its columns put them in folders with random names.

**Fix.** `Snapshot::files_of` chooses by the log's values. If a file's own folder is named too, as by `table/*`, it is read once.
Iceberg's values are not read, so its partition is refused if any file is partitioned otherwise.

**Test.** `test_a_partition_is_chosen_by_the_log`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
