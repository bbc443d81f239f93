# A cluster that had lost its large nodes refused jobs

**How it showed.** In a cluster of mixed sizes, all the nodes that could hold the lists of copies were down. A small one
led. It refused submissions and queries for lack of capacity, and advised deleting jobs, although the large nodes were
still members. A job that had been training was still shown as training, and `cluster status` showed nothing amiss.

**Cause.** An overfull leader did not tell a cluster that is too small from one whose large nodes are away.

**Fix.** While a member has the memory to lead, those requests fail as unavailable, and the error names that member. The
jobs are shown as stalled, and they and `cluster status` say the same. The leader gives way when such a node returns.

**What was not done.** Admission could charge the leader's state to every node, so that any could lead. One small storage
node would then limit a cluster of large ones, and jobs that work today would be refused. So such a cluster still runs no
job and answers no query while its large nodes are down. It loses nothing, and [goes on repairing](overfull-leader-stops-repair.md).

**Test.** `a_cluster_that_has_lost_its_large_nodes_waits_for_them_and_refuses_no_job`, in `crates/leader/tests/leader.rs`.

**Cost.** The cluster's view has a new field, `waiting_for`. A refused command now tries for its usual time before it fails.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
