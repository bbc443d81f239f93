# A Delta file that lacked an old column was refused, and so were Spark's parts under a narrow policy

**How it showed.** A converted table whose newer file lacked a column failed with status 2. So did a folder of Spark's plain
Parquet, if the credentials could list only that exact prefix.

**Cause.** Only the oldest file was compared with the table's schema. And a log was asked for separately even where the
folder's own listing had shown that there is none.

**Fix.** On a disk, each file's footer is compared. In S3 that would take several requests for each file, one after the
other, so only the oldest and the newest are, and a column that only files between them lack is still refused. A log is no
longer asked for within a folder that has been listed.

**Tests.** `test_any_file_may_lack_a_column_of_its_table` in `python/tests/test_delta.py`, and
`test_a_folder_of_sparks_parts_needs_only_its_own_listing` in `python/tests/test_stores.py`.

**Cost.** Listing a Delta table on a disk reads each file's footer.

**Found by:** a tester.
