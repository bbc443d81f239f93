# A source file that hung froze the nodes

**How it showed.** After about ten cancelled attempts to read a `--shared` file that hung, no job could use a node.

**Cause.** Such reads ran on the pool of threads that everything shares, and kept their step's memory. A hung job that was
not cancelled also held all of a node's places for ingest.

**Options.** A time-out would fail files that are only slow, and could not stop the thread either.

**Fix.** `SourceThreads` gives each read a new thread, whose stack is part of the step's memory. If the step is released,
the thread keeps only what it has really asked for. A node then starts no step on that path, and none on any path once 8 to
16 threads are stuck. Such a step fails after a failure timeout, so the job's status names the cause and the leader tries
again. The leader never lets other jobs' reading take a node's last place for ingest.

**Test.** `abandoned_reads_keep_little_memory_and_only_hold_up_their_own_file_until_they_are_many`,
`files_that_hang_leave_another_job_a_place` and `a_source_file_that_hangs_stops_no_other_job`.

**Cost.** A thread is started for each chunk of a shared file, and its step takes 512 KiB more. A node may run one further
step for each job that waits behind another's reading. The first job to meet a hung file shows only that it is loading.

**More tests.** `a_step_is_not_started_on_a_path_whose_earlier_reading_has_not_returned` and
`work_that_hangs_apart_takes_no_thread_of_the_shared_pool`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
