# A cluster whose members were all restored with etcd answered before the newer nodes had joined

**How it showed.** etcd and the disks of all the members that its snapshot named went back together. The nodes that had been added since were
up, and knew of later jobs. For a moment the leader answered from the old records.

**Cause.** [The leader's wait](fresh-leader-answers-from-a-restored-etcd.md) ended as soon as every member had joined with its disk. The old
records do not name the newer nodes, so the leader saw just what it sees at an ordinary restart.

**Fix.** A leader that cannot vouch for the records always waits. Meanwhile it tells clients to try again, where it held their requests back. A
client learns the cluster's timeouts only from a reply, and would otherwise give up before a long wait was over.

**A new bug.** `cluster recover` makes no ordinary request, so it gave up after 20 s of a longer wait, as a tester of the fix found. It now
waits as the other commands do.

**Tests.** `members_that_were_all_restored_with_etcd_wait_for_the_nodes_that_were_added_since`, which was expected to fail until now, and
`a_command_outlasts_the_wait_of_a_restarted_cluster_with_long_timeouts`.

**Cost.** After a restart of the whole cluster, commands other than `cluster status` wait for 1.25 failure timeouts, which is 3.75 s by
default. No epoch is committed meanwhile. On three nodes, the first `jobs` after a restart took 4.8 to 5.1 s, where it had taken 1.5 to 2.0 s.

**Found by:** the author of the first fix, from a case of a tester of the operator's tools.
