# A job tried for ever to load a block from a cache that had lost it

**How it showed.** Once the simulator [excused less](job-with-damaged-input-holds-up-the-queue.md), about one seed in 30,000
hung. A job whose example block had only damaged copies tried to load it many times a second. It kept its nodes, and was
never shown as stalled.

**Cause.** The leader remembers which slice each node loaded last, and counts that as a copy of the data. A node drops such
a slice when it needs the memory, and does not say so. No failure corrected the leader.

**Fix.** If a node cannot get an example block that has no stored copy, its own cache no longer counts. If no stored copy can
return either, nor do the caches of the other nodes that are not the job's slice replicas. Until then those may only have
been out of reach.

**Test.** `a_job_stops_trying_to_load_a_damaged_block_from_caches_that_have_lost_it`.

**Cost.** If a link fails just then, a job may stall although an idle node still has the block in its cache.

**Found by:** the simulator.
