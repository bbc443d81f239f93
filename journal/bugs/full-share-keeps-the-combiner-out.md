# A job with a full share never took back the node that could combine its laps

**How it showed.** In the simulator, a job with split laps hung with every node up and no reason in its status.

**Cause.** Only one node had the memory to combine a lap. It was fenced off, and a smaller node took its place. The job then
had as many nodes as its share, and a new plan considers a job's own nodes first, so it never came to the large one.

**Fix.** If no plan is found, the job tries the largest of its own and the free nodes, unless a node that it would give up
has the last copy of an example block.

**Test.** Only `the_first_seeds_keep_every_promise`, in which one seed hung without the fix and ended with it. A test
that pauses or restarts the large node on purpose was tried and dropped, because it passed without the fix too. The hang
also seems to need a share that stays smaller than the cluster while the node is away.

**Cost.** None.
