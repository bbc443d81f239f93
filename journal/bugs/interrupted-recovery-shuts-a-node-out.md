# An interrupted recovery shut a node out

**How it showed.** A node with an empty disk had founded a cluster in the emptied etcd. The recovery was interrupted and
run again, and that node was then refused for ever.

**Cause.** The identity of the replaced cluster came from the lineage in etcd, which the first attempt had deleted.

**Fix.** The transaction that deletes that lineage also notes the cluster in the alarm. If etcd has been emptied once
more, a recovery takes it from the nodes' replicas, provided that it never had a job.

That second part at first lost data. An old replica from before the first job made the real cluster look like one without
jobs, and its nodes were then let in and emptied. So the lineage now also has the position up to which the replaced cluster
was seen, and a node that knows more is not let in
(`a_node_that_knows_more_of_a_cluster_than_the_recovery_that_replaced_it_raises_the_alarm`).

**Tests.** `a_node_that_founded_a_cluster_in_the_emptied_etcd_joins_after_an_interrupted_recovery`, and the same
`_after_etcd_is_emptied_again`.

**Cost.** One more field in the alarm, and one in the lineage.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
