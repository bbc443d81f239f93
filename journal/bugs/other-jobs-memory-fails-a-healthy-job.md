# Another job's memory failed a healthy job

**How it showed.** A job on wide tables used up a node's memory. An unrelated job that was training there then failed
for good, with "out of memory".

**Cause.** A refused buffer was a panic, and every panic failed its job. Any other refused allocation counted as a crash
of the job whose thread had asked.

**Fix.** A node notes which job made each large allocation, and how large each job's permits are
(`base/src/job_memory.rs`). A job that is refused a buffer within its permits gets an error of the node, and its task is
tried again. After an abort, the node names the job that was furthest over its permits, or none.

**Tests.** `a_job_that_is_refused_memory_within_its_permits_tries_again` in `crates/cli/tests/retrain/faulty_jobs.rs`,
with the failpoint `refused-buffer`, and the tests in `job_memory.rs`.

**Cost.** On a node, each allocation of 128 KiB or more takes a lock.

**Left.** A refused allocation other than a buffer still restarts the node. Small allocations were
[traced later](abort-blamed-on-wrong-job.md).

**Found by:** the review of commit 6c4962e that made the list of known bugs.
