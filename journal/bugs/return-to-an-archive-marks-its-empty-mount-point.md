# Naming a former archive again marked its empty mount point

**How it showed.** After `policy --archive none`, the usual `cluster up --archive VOLUME` ran while the volume was away. The next model was archived under the mount point, and lost.

**Found by:** a tester of the operator's tools.

**The cause.** Only the present archive's address counted as known.

**The fix.** A former archive's address is known too, gets no new mark, and keeps its recorded one.

**The test.** `the_empty_mount_point_of_a_former_archive_gets_no_mark`.

**The cost.** None.
