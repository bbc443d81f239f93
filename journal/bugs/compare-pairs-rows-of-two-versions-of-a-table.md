# `compare` paired rows of two versions of a table

**How it showed.** If the table was compacted meanwhile, a model that was compared with itself changed 66% of its answers.

**Cause.** The files were listed once for each model. `tune` listed them for each grid and for each reading of its held-out rows.

**Fix.** Both list those rows once, and give the parts to `RowReader::of_parts`. `tune` also fixes the versions for its trainings.
See [one-version-of-a-table.md](../one-version-of-a-table.md).

**Test.** `test_a_command_reads_one_version`.

**Cost.** `tune` reads each log once more.

**Found by:** a tester of Delta and Iceberg tables.
