# `cluster recover` restored the cluster of a stray node

**How it showed.** A machine had come back with the folder of an earlier cluster, and was refused. Later etcd was lost, and that
node was the first to reach the empty one. A plain `cluster recover` restored its cluster without an objection. `jobs` lacked
every job, `predict 1` answered from another model, and job numbers were used again.

**Found by:** a tester of the operator's tools.

**Cause.** The recovery took the cluster of whichever node had raised the alarm. Its objections ignored disks of other clusters,
and their nodes counted as present, because they had the same names.

**Fix.** If etcd does not show which cluster is meant, and some disk is of another that may have had jobs, the recovery changes
nothing and names the nodes of each. `--force --from NODE` chooses. The choice is written to the alarm, so it outlasts an
interruption, and it gives up no change, as when [refused nodes are chosen](../../docs/recovery.md#recovering-etcd).

**Tests.** `the_operator_chooses_between_the_clusters_of_the_disks_that_come_to_an_empty_etcd` in `worker`, and
`a_stray_node_that_comes_first_to_the_emptied_etcd_does_not_choose_the_cluster` in the simulator.

**Cost.** The operator must choose even if a node of the right cluster came first. `--force --from` scans the nodes twice. No
format has changed.
