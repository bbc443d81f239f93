# An admitted job parsed its files for ever onto full disks

**How it showed.** Simulator seeds 10114629, 10116127 and 10107317 with `--data text --tight-disks`, and 9510772 with `--tight-disks`, at release 0.6.0.

**Cause.** A step that is run again for one lost output writes all its others again, and every copy of a wanted temporary file was kept.
The seeds ended with up to 16 copies of one chunk. No remedy began, because each disk had more free than the leader calls crowded, but
less than a chunk. A second reading of the files had no remedy at all.

**Fix.** A node keeps only its newest copy of a temporary file. An ingest whose writes keep being refused is short of disk, whatever the
disks seem to have, so it pre-empts the others and then starts over. A second reading starts over by itself, and leaves the job's laps alone.

**Tests.** The four in `crates/sim/tests/regressions/refused_writes.rs` that spoil a shuffle. Without the fix they hang on 13, 17, 20 and 20
seeds of 20. Disks that gave wrong bytes, as in the seeds, and steps that were cut short, did not show it on any of 20.

**Cost.** A job that starts over parses its files again. One that was admitted without room for a second reading still needs more disk for that.

**Found by:** a tester, with the simulator.
