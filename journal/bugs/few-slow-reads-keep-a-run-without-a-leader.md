# A few slow reads kept a run without a leader

**How it showed.** If 1 read in 40 took 6 s, no snapshot was written, and nobody got through the 255 entries after the leader was
lost.

**Cause.** One read over 5 s failed a whole snapshot or election.

**Fix.** Each request is repeated by itself, and a snapshot that fails is tried again 16 entries later.

**Test.** `a_few_lost_reads_stop_neither_a_snapshot_nor_a_reader`.

**Cost.** None.

**Found by:** a tester of `run`.
