# The files of a failed write in Databricks were read

**How it showed.** 600 rows trained as 1,000, in a folder that was made by hand from Databricks' description.

**Cause.** The `_started_` and `_committed_` marks were taken for bookkeeping.

**Fix.** A file with `-tid-ID-` in its name is left out if a commit has removed it, or if its write has a mark and has not
added it. Naming such a file is refused. No folder that Databricks itself wrote has been tried.

**Tests.** `test_only_finished_and_committed_files_are_read` in `python/tests/test_spark.py`.

**Cost.** One more listing for each folder that has such files.

**Found by:** a tester.
