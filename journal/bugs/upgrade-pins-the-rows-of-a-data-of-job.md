# An upgrade pinned the rows of a job with `--data-of`

**How it showed.** Its rows never gave way, although their files were untouched.

**Cause.** Rows now go only if their files are found unchanged, and such a job of an earlier release has nothing to compare them
with.

**Fix.** A leader gives it the first job's record of the files.

**Test.** `the_rows_of_an_earlier_releases_job_with_data_of_are_a_cache_too`.

**Cost.** If the first job has gone, the rows stay until this one is deleted or expires.

**Found by:** a tester, in a fix that had not been released.
