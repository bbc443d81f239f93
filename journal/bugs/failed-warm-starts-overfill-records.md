# Failed warm starts overfilled the records

**How it showed.** One user's 120 failed warm starts left 195 MiB in etcd, and no node of 512 MiB could lead again.

**Cause.** A job's list of its parent's blocks was written at submission, counted by no limit, and kept after a failure.

**Fix.** A job that ends without being admitted deletes its records of the parent and the data. A submission is refused
if there is no room for its first records, or if its user's jobs that are not admitted already take a quarter of the
room. The documents' limit of 4,096 blocks in a parent was never enforced, and is gone.

**Tests.** `a_refused_job_keeps_neither_its_data_nor_its_parent` and
`the_jobs_of_one_user_that_wait_for_admission_have_a_share_of_the_memory`, in `crates/leader/src/queue/tests.rs`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
