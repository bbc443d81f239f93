# `tune --warm-start` took a job where a folder was meant

**How it showed.** With a folder and a job both called `weekly`, `submit` started from the folder and `tune` from the
job.

**Cause.** `tune` looked only among the jobs.

**Fix.** Both commands call `find_parent`.

**Test.** `a_warm_start_takes_a_folder_before_a_job_of_that_name`.

**Cost.** Each trial submits the folder.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
