# The records outgrew the leader's memory

**How it showed.** On four nodes of 128 MiB, the ninth default job of 80,000 classes killed the leader and every node
that was elected after it.

**Cause.** Admission allowed 128 MiB of records whatever the nodes' memory, and each job kept ten lists of blocks.

**Fix.** A job keeps [one list](two-weeks-of-models-are-refused.md), and the limit
[follows the nodes' memory](one-job-aborts-every-leader.md). An election also holds one copy of the records fewer.

**Test.** `the_metadata_of_all_jobs_is_added_up_and_taken_from_the_memory_for_tasks`, in
`crates/leader/src/queue/tests.rs`.

**Cost.** See those two entries.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
