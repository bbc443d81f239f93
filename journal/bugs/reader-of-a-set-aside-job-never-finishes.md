# A reader that finished while its job was set aside kept its epoch

**How it showed.** In the simulator's seed 273021922, a class block of an old epoch was still on a disk five minutes after the
last query. The leader's clock was slow. The seed also had failing reads, which were suspected first and played no part.

**Cause.** A job's progress lists its readers. One of them finished while the job was set aside for a damaged record. The leader
confirmed the note, although it changes no record of such a job, so the client never said it again. Once the record was mended,
the next leader took the reader for a paused one, and kept its epoch for four minutes.

**Fix.** A leader does not confirm that a reader of a job that is set aside has finished. The client keeps saying so, as it does
during an outage.

**Test.** `a_reader_that_finishes_while_its_job_is_set_aside_keeps_no_epoch_afterwards`.

**Cost.** Such a client asks again for up to four minutes, and waits up to 0.3 s at its exit. If it has given up by the time the
record is mended, its epoch is kept for four minutes, like that of a client that was killed.

**Found by:** the simulator.
