# A job's name could be another job's number

**How it showed.** A job was accepted with `--name 1`, and `delete 1` deleted job 1.

**Cause.** Commands read a word as a number first, and a submission could have any name.

**Fix.** `check_job_name` refuses a name that parses as a job's number, in the client and in the leader. For a job that
has such a name already, `delete` refuses the word, and says how to name each of the two.

**Test.** `a_submission_with_any_one_bad_field_is_refused` and `a_number_that_is_another_jobs_old_name_is_refused`.

**Cost.** Such names are refused, and `delete NUMBER` lists the jobs first.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
