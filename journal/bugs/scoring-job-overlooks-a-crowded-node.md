# A scoring job overlooks a node that another job has filled

**How it showed.** After a change of timing, one of six pairs of jobs in the simulator did not take turns. The second fetched the model for
each batch on the small nodes, and did not wait for the one that could hold it.

**Cause.** Only nodes that had looked at the job's files and folder counted as crowded, and the full node had no memory for that look.

**Fix.** Every node that is up counts.

**Test.** `jobs_take_turns_if_the_nodes_can_hold_only_one_model`, which is unchanged.

**Cost.** A job may wait for its turn on a node that then cannot see its files.

**Found by:** that test.
