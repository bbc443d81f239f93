# Rebalancing never ended

**How it showed.** In seed 82000567 with `--tight-disks`, an idle cluster copied and removed the same objects for ever.

**Cause.** Moves off a crowded disk could crowd their receiver, which then passed copies back. The check for room took every
copy on its way to be as large as the latest one. So in that seed a node with 1,769 bytes to spare was sent 756, 756, 224 and
183. The check also left out the checksums.

**Fix.** A move counts the whole file, and all that is already on its way to the receiver, and must leave the receiver
uncrowded. So each move lessens the crowding. With only this change to the commit that had the bug, the seed passes.
Counting the checksums alone was not enough.

**Tests.** `moves_of_different_sizes_do_not_together_crowd_their_receiver` and
`a_copy_is_not_moved_to_a_disk_that_it_would_crowd`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
