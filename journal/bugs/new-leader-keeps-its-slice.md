# A new leader kept its slice

**How it showed.** On 1,000 nodes of 64 MiB, a node that held a slice was elected, and came to use 74 MiB.

**Cause.** The leader's sessions and state took nothing from the node's budget, so its cached blocks were never evicted.

**Fix.** The leader tells its node what its sessions and [metadata](one-job-aborts-every-leader.md) take. The node takes
that from its budget, and evicts cached blocks. The leader plans with the same figure, and removes a replica that no
longer fits. If the records are large, the winner of an election frees memory before it reads them. In the same case
it now peaks at 59 MiB.

**Test.** `a_node_that_leads_evicts_its_slice_and_gives_its_tasks_less`, in `crates/worker/src/memory.rs`.

**Cost.** If the evicted slice was the only one in memory, and its stored copies are away, the job waits for them.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
