# A leader that had just started answered from a restored etcd, while a node that knew better was up

**How it showed.** etcd was restored from a snapshot, and the snapshot's leader started with an empty disk, or with one from that time. The
other node kept running. For a moment a finished job did not exist, and its number was given out again. Even with no client, the leader
saved a replica of a second history, so plain `cluster recover` was refused. It also showed with four nodes, if the snapshot named two.

**Cause.** A new leader answers nobody, and overwrites no replica, until it is settled. With one member missing that took one heartbeat,
because the missing one is usually the leader that has failed. A running node needs longer than that to notice that etcd has changed.
[The wait before founding a cluster](empty-node-answers-for-an-emptied-etcd.md) applies only to an empty etcd.

**Fix.** A process that has not heard from a settled leader cannot vouch for etcd's records. If it wins an election, it waits as long as
a founder does before it settles. The term in a node's `Hello` would not do as the evidence,
because a node gets a term from an unsettled leader too, and a second election would then end the wait.

**Tests.** `a_leader_with_an_empty_disk_waits_for_the_node_that_knows_that_etcd_has_gone_back`, the same with `an_old_disk`, and
`a_leader_of_a_restored_etcd_waits_for_the_nodes_that_were_added_since_the_snapshot`.

**Cost.** Such a leader settles after 3.75 s with the default timeouts. That was at most 0.375 s, or 3 s if several members were missing.
Nothing changes when a running node takes over.

**A first fix was not enough.** It skipped the wait if every member joined with its disk, which left
[restored-cluster-answers-before-new-nodes-join](restored-cluster-answers-before-new-nodes-join.md). It did not see a pause, which left
[paused-leader-answers-from-a-restored-etcd](paused-leader-answers-from-a-restored-etcd.md). And it held the requests back, so with a
`--failure-timeout` of 40 s a command failed after 20 s.

**Found by:** a tester of the operator's tools.
