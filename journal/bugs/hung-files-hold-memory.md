# Files that hang keep their steps' memory from other jobs

This is partly fixed. It is what was left of [a hung source file](hung-source-file-freezes-nodes.md).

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

**Left.** The rows that a stuck thread has parsed stay in memory, and enough such threads fill a small node. To free them,
every read of every format would have to be handed to a further thread, which was not tried. `test_hung_files_hold_memory`
shows this, and is expected to fail.
