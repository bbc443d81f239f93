# Rebalancing never ended

**How it showed.** In seed 82000567 with `--tight-disks`, an idle cluster copied and removed the same objects for ever.

**Cause.** A copy was moved off a crowded disk if the receiver had room for the object's bytes. But the copy also has
checksums, so it could crowd the receiver. The newest copy was then the one that was removed, and the move began again.

**Fix.** A move counts the whole file, and all that is already on its way to the receiver, and must leave the receiver
uncrowded. So each move lessens the crowding.

**Test.** `a_copy_is_not_moved_to_a_disk_that_it_would_crowd`.

**Cost.** None.
