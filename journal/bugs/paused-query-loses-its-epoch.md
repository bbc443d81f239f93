# A paused query lost its epoch

**How it showed.** `predict` on a running job was paused for 15 s, and then failed halfway because its epoch had been
collected.

**Cause.** A read pin lapsed after 10 s, since the leader could not tell a paused client from one that had finished.

**Fix.** A client that opens an epoch which may be replaced says so, and says when it has finished. If it falls silent
in between, its epoch is kept for four minutes, unless a disk is over 90% full. Readers are in no record, so a change of
leader during the pause still leaves it 10 s. The documents and the error give the limits.

**Test.** `a_silent_reader_keeps_its_epoch_for_minutes_and_one_that_has_finished_does_not`, in
`crates/sim/tests/regressions/requests.rs`.

**Cost.** Two more requests for a query on a running job, and up to 0.3 s at its exit if the leader does not answer. A
client that is killed leaves an epoch on the disks for four minutes.
