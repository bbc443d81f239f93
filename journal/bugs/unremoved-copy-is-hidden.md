# A job failed for a catalogue that a node still had

**How it showed.** Simulator seed 8415777 with `--tight-disks`, at release 0.6.0. A disk refused to remove a third copy. The other two
disks were then emptied, and the job failed with "every copy is gone".

**Cause.** The node kept such a file out of its inventory, and removed it later without asking whether it had become the last.

**Fix.** The node reports it again, as set aside until it has been read. The leader judges it anew, and asks that node to remove
nothing for ten failure timeouts, so that a read-only disk does not keep the others verifying.

**Tests.** `a_copy_that_could_not_be_removed_counts_when_the_others_are_lost`, which fails on 20 seeds of 20 without the fix.

**Cost.** One more kind of report. A failed removal quarantines its node, and holds up its other removals.

**Found by:** a tester, with the simulator.
