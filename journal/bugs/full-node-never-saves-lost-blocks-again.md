# A node without spare memory did not save lost blocks again

**How it showed.** Three nodes trained on all of a job's uploaded rows, and two restarted without their example blocks. If the
rows nearly filled the third node's memory, the blocks stayed on no disk, and would have gone with its next restart.

**Cause.** A block in memory has rounded values. Only its stored bytes give the recorded hash, and a node kept those only in
memory that nothing else wanted.

**Fix.** A node that loads data which no files could give again also writes the stored bytes to an unnamed file
(`worker/src/store/originals.rs`). The store counts them against `--disk`, and frees them when a copy needs the room or the file
system refuses a write.

Reserving memory for them was rejected without a trial, because it would refuse jobs that fit today. A third ordinary copy would
have needed a reservation of disk.

**Tests.** The case of this name in `tests/bugs`, `nodes_without_spare_memory_save_lost_blocks_again` in the simulator, and the
store's tests. The story in which a job trains on without the stored bytes now also takes away those nodes' free disk.

**Cost.** Loading a slice of uploaded data writes it once, without a sync. Admission asks for nothing more. A node whose memory
and disk are both full still cannot save a block again, and trains on from memory
(`full-memory-and-disk-save-no-lost-block`). The stored bytes are then nowhere, so only reserving room for a third copy could end that.

**Found by:** a tester.
