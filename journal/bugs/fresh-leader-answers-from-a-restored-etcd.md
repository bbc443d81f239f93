# A leader that had just started answered from a restored etcd, while a node that knew better was up

**How it showed.** etcd was restored from a snapshot, and the snapshot's leader started with an empty disk, or with one from that time. The
other node kept running. For a moment a finished job did not exist, and its number was given out again. Even with no client, the leader
saved a replica of a second history, so plain `cluster recover` was refused. It also showed with four nodes, if the snapshot named two.

**Cause.** A new leader answers nobody, and overwrites no replica, until it is settled. With one member missing that took one heartbeat,
because the missing one is usually the leader that has failed. A running node needs longer than that to notice that etcd has changed.
[The wait before founding a cluster](empty-node-answers-for-an-emptied-etcd.md) applies only to an empty etcd.

**Fix.** A process that no settled leader has told a log position cannot vouch for etcd's records. If it wins an election, it waits as long as
a founder does before it settles, unless every member has joined with its disk. The term in a node's `Hello` would not do as the evidence,
because a node gets a term from an unsettled leader too, and a second election would then end the wait.

**Tests.** `a_leader_with_an_empty_disk_waits_for_the_node_that_knows_that_etcd_has_gone_back`, the same with `an_old_disk`, and
`a_leader_of_a_restored_etcd_waits_for_the_nodes_that_were_added_since_the_snapshot`.

**Cost.** If such a leader lacks a member, or a member has lost its disk, it settles after 3.75 s with the default timeouts. That was at most
0.375 s, or 3 s if several members were missing. Nothing changes when a running node takes over, or when all the nodes restart with their disks.
With a `--failure-timeout` of 40 s, a command that was given during that wait failed after 20 s, and had to be given again.

**What remains.** If the disks of all the snapshot's members go back with it, the leader sees exactly what it sees at an ordinary restart, and
does not wait for the nodes that were added since. Only a wait at every restart could close that, which has not been tried.
`members_that_were_all_restored_with_etcd_wait_for_the_nodes_that_were_added_since` shows it, and is expected to fail.

A tester of the fix found that a leader which is paused since the snapshot, and resumed as etcd is restored, gets no wait either, because
it starts no new term. Its `jobs` was stale in 5 runs of 5, as it is with commit 5f82b141. It could end its term when it finds a gap in
its clock, although a restored virtual machine's clock may show none. That has not been tried, and is `paused-leader-answers-from-a-restored-etcd`.

**Found by:** a tester of the operator's tools.
