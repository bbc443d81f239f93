# A job with a full share never took back the node that could combine its laps

**How it showed.** In the simulator, a job with split laps hung with every node up and no reason in its status.

**Cause.** Only one node had the memory to combine a lap. It was fenced off, and a smaller node took its place. The job then
had as many nodes as its share, and a new plan considers a job's own nodes first, so it never came to the large one.

**Fix.** If no plan is found, the job tries the largest of its own and the free nodes, unless a node that it would give up
has the last copy of an example block.

**Test.** `a_job_takes_back_the_only_free_node_that_can_combine_its_laps`. A first attempt passed without the fix, because
a job that is alone has every node in its share. The hang needs a second job, which keeps the share small, and a node
that can hold the data but is too small to combine.

**Cost.** None.

**Found by:** the simulator.
