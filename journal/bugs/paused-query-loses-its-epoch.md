# A paused query lost its epoch

**How it showed.** `predict` on a running job was paused for 15 s, and then failed halfway because its epoch had been
collected.

**Cause.** A read pin lapsed after 10 s, since the leader could not tell a paused client from one that had finished.

**Fix.** A client that opens an epoch which may be replaced says so, and says when it has finished. If it falls silent
in between, its epoch is kept for four minutes, unless a disk is over 90% full. The documents and the error give the
limits.

At first readers were in no record, so an election during the pause still left it 10 s. A job's progress now lists them.
A new reader is recorded at the next review, and one that has finished at once. The simulator then found that a late
copy of a reader's note opened it again after it had finished, which kept its epoch for four minutes. The leader now
remembers the last few readers that have finished.

**Test.** `a_silent_reader_keeps_its_epoch_for_minutes_and_one_that_has_finished_does_not` and
`a_silent_reader_keeps_its_epoch_across_an_election_until_it_has_finished`, in
`crates/sim/tests/regressions/requests.rs`.

**Cost.** Two more requests for a query on a running job, and up to 0.3 s at its exit if the leader does not answer. A
client that is killed leaves an epoch on the disks for four minutes.
A query that lasts past a review causes two writes to etcd.

**More tests.** `a_late_note_does_not_open_a_reader_that_has_finished`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
