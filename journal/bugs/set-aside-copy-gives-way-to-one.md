# A copy that was set aside gave way to a single other copy

**How it showed.** Simulator seed 9952819 with `--data text --tight-disks`, at release 0.6.0. A disk gave wrong bytes for a while, and its
intact file was removed.

**Cause.** On a full disk, a copy that had been damaged for ten failure timeouts was removed once one other had been verified.
Nothing tells a rotten file from a disk that misreads it.

The last check before any removal also only counted the other copies. So it missed that a verified one had begun to leave, or had
been replaced by one that nobody had read, perhaps on the same machine as another.

**Fix.** Such a copy goes only once two machines have verified ones. The last check requires that the very copies which were to stay
still count. To write the replacement over the file was not built: a node never changes a file, and a second one would pass `--disk`.

**Tests.** `a_full_disk_that_gives_wrong_bytes_for_minutes_keeps_its_copies`, which fails on 20 seeds of 20 without the fix, and
`a_held_removal_is_sent_only_if_the_very_copies_that_were_verified_still_count`.

**Cost.** If no other machine has room, a rotten copy of an object with two is replaced only once its own disk has room for both.

**Found by:** a tester, with the simulator.
