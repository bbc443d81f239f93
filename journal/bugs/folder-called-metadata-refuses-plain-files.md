# A folder called `metadata` refused plain files

**How it showed.** `metadata/2026-03.metadata.json` made a CSV file under the same parent be refused as part of an Iceberg table.

**Cause.** Any such name that began with a digit counted as Iceberg's.

**Fix.** Only the names that Iceberg gives do: `vN`, a number and a UUID, a snapshot's or a manifest's.

**Test.** `test_any_folder_may_be_called_metadata`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
