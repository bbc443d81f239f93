# A closed stdout hid a failed job

**How it showed.** `wait` and `submit --json` exited with 0 for a failed job if their stdout was a closed pipe.

**Cause.** They returned the error of printing before they looked at the outcome, and that error means a quiet exit with
0.

**Fix.** `Global::report`, which prints every report, succeeds when the reader has gone, so each command goes on to its
verdict. `wait` and `submit` also put the job's failure before any other error of printing.

**Test.** `a_failed_job_is_reported_even_if_nobody_reads_stdout`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
