# Queued jobs waited for each other

**How it showed.** After a node was lost, two admitted jobs waited for "other jobs to finish" while none was running.

**Cause.** Each was judged beside the other's whole reservation, and the remaining disks did not hold both.

**Fix.** To start, an admitted job must fit beside the running jobs and beside what the queued ones have on the disks.
So with nothing running it either starts or says what it lacks. The same goes for the memory of the jobs' metadata. A
queued job that has no running job to wait for is shown as stalled.

**Tests.** `queued_jobs_do_not_wait_for_each_others_reservations_when_disk_has_been_lost` and
`a_queued_job_says_what_memory_it_lacks_if_no_job_is_left_to_wait_for`, in `crates/leader/src/queue/tests.rs`.

**Cost.** On disks that no longer hold every reservation, a small job may start before a larger one that does not fit.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
