# Jobs waited for disks that were empty again

**How it showed.** A job with three copies waited for a node. An upload filled the disks and was removed. Every later
job then waited for "capacity on the disks, where job 1 goes first".

**Cause.** A shortage ended only when its first job had made progress.

**Fix.** It also ends when the disks have had room for a repair delay while that job had no work under way. The job then
goes last in later shortages, until it has made progress. Otherwise it would only interrupt the others again and again,
and they would never take turns among themselves. Room alone does not end a shortage, because pre-emption makes room.

**Test.** `jobs_do_not_wait_for_empty_disks_behind_one_that_waits_for_a_node`, in
`crates/sim/tests/regressions/queue.rs`.

**Cost.** When its node returns, such a job may have to let others go first once more.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
