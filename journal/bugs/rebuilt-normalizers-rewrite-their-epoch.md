# Rebuilt normalizers rewrote their epoch's record

**How it showed.** An epoch's normalizers were lost after the nodes had changed. They were rebuilt in other shards, and
the key of the committed epoch was written again (limit CV24).

**Cause.** A merge lies within one slice and is shared among its replicas, so the shards follow the present placement.

**Fix.** A shard is only an index and a section for each example block. So the new task `RemakeShard` puts each lost
shard together from the sections of the new ones, a piece at a time, and stores it only if it has the recorded hash.
That also checks rebuilt normalizers, which nothing did before. Making the replay use the old cut was not an option,
because its slices may not fit the present nodes.

**Tests.** `lost_normalizers_come_back_in_their_recorded_shards_on_other_slices` in the simulator's regressions. Both
checkers now fail any second write of that key.

**Cost.** A new task in the protocol. A rebuilt shard has one copy until repair makes the second, as a rebuilt class
block has.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
