# A notice did nothing once the lasting disks were three quarters full

**How it showed.** Later uploads lay only on two nodes under notice, and went with them. The lasting disks had 10 MiB free, and the objects took 2 MiB.

**Cause.** The move of a last safe copy left a quarter of each disk free.

**Fix.** That move may fill a disk until it is crowded. A crowded disk then sheds the copies of objects that have another as safe, which makes room
for the next.

**Test.** The case of this name.

**Cost.** The lasting disks can run nearly full while those under notice have room.

**Found by:** a tester.
