# A node without its mounted state founded a second cluster

**How it showed.** A replaced machine started before its shared folder was mounted. It answered `jobs` with an empty list, refused
small jobs, and did not join after the mount.

**Cause.** An empty mount point looks like a new state, and one node could found a cluster there.

**Fix.** A log is begun only by a node that has seen another machine write there meanwhile. See
[empty-states.md](../empty-states.md).

**Test.** `a_cluster_is_founded_only_while_two_machines_write_to_its_state`, and the case
`node-without-its-mounted-state-founds-a-second-cluster`.

**Cost.** A cluster of one machine, which could run no job, no longer starts on a state.

**Found by:** a tester of the operator's tools.
