# Files that hang keep their steps' memory from other jobs

This is what was left of [a hung source file](hung-source-file-freezes-nodes.md).

**Found by:** a tester of the fix for that bug.

**How it showed.** Some `--shared` jobs hung in the middle of their files, on nodes of 256 MiB. A small job of high priority
then stayed at "loading" until they were cancelled, and no job's status said why.

**Cause.** The leader kept a node's last place for ingest free of other jobs' reading, but not any memory. It waited for a
step's memory, because it assumed that every step ends.

**Options.** The leader could take back a step that has read for long. But it cannot tell a hung file from a slow one, which
might then never be read to its end. A released step also leaves a stuck thread, and after 8 to 16 of those the node reads no
files at all.

**Fix.** A read that has not returned after two heartbeats is *stalled* (`worker/src/ingester/source_threads.rs`). Its step
gives back the memory that it has not asked for, and reports what it still holds. The leader gives the rest to other jobs,
and never to the step's own. The node's permits still decide, so a read that goes on can grow only into memory that is free.
When the read returns, the step takes its whole grant back before it goes on, or fails and is run again. Each stall doubles
the time that the node allows that job's reads, so a slow file soon stops stalling, and is read to its end.

A job with a stalled step says that it waits for its files. Another job names it only if stalled steps leave too little
memory on every node that it could use, or on a node where it has a task (`leader/src/tasks/mod.rs`).

A first version left the status empty in a trial with a large job. Its slices made the hung jobs start again with smaller
chunks, which released their steps, and the leader knew nothing of the memory that their threads kept. A node now reports
that memory too, and a job is not started again while one of its steps is stalled.

**Tests.** `test_hung_files_leave_their_spare_memory_to_other_jobs`,
`a_stalled_read_lends_its_spare_memory_and_a_slow_file_is_given_longer_each_time` and
`a_stalled_step_counts_only_for_what_it_holds_until_it_goes_on_or_is_released`.

**Cost.** The protocol has three more reports. If memory is short, a slow piece may be parsed again, a few times on each node.
In a trial on two nodes of 96 MiB, five jobs' files paused for 3.5 s every 2 MB, beside four other jobs. Nine steps were run
again, every job gave the same model, and no node passed 62 MiB.

**The parsed rows.** That left the rows that a stuck thread had parsed, and twelve hung jobs filled two nodes of 128 MiB. So a
parser on a node no longer calls the file system. A `ReadingThread` does, with 384 KiB for its stack and one buffer, and the
parser's wait for it can be cancelled. That happens when the step is released, or when one call has lasted a whole stall timeout.
A step that was not released waits for the call, and then fails so that its piece is read again.

Cancelling only when another job wants the memory would save that second reading. But the leader sends no task to a node that
seems full, so the node would never learn of the want. The doubled timeout bounds the repeats for a file that is only slow.

Each read now costs a copy and two switches of thread. One epoch on 181 MB of shared LIBSVM took two nodes 2.6, 3.2 and 3.1 s of
processor time before, and 3.5, 3.5 and 2.2 s after, taking turns on a very busy machine. That is too noisy to show a cost of a
few percent. Reading ahead into the buffer would hide the switches, and was not built. Objects in S3 have no such thread, because
their requests time out. The test is `test_hung_files_do_not_hold_the_rows_that_were_parsed`.
