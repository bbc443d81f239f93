# A node with an empty disk answered as a new cluster, while the others were up

**How it showed.** etcd was emptied and one node got an empty disk, while two others kept running. In five runs of six
`jobs` was empty, or `wait` said that there was no such job, or a submission got the number 1. Plain `cluster recover` was
then refused.

**Cause.** The empty node founded a cluster as soon as etcd answered. The others needed a moment to reach etcd again, and
clients that had been retrying got in first.

**Fix.** A node with an empty disk leaves an empty etcd to the others for a while. One that is up then wins
the election and stops the cluster, so that none is founded. A node that comes later than that is handled [as
before](../../docs/recovery.md#recovering-etcd).

That was first 2.5 s and one heartbeat. A tester of the fix got past it with `--failure-timeout 10s`, because the others were
still waiting for a leader whose machine had fallen silent. It is now a failure timeout and two heartbeats. A cap of 45 s let the next
tester past it with 90 s, so there is none, and `cluster up` waits two failure timeouts longer.
`an_empty_node_founds_no_cluster_while_the_others_wait_for_their_silent_leader` shows that.

**Test.** `an_empty_node_founds_no_cluster_before_the_nodes_that_are_up_have_reached_the_emptied_etcd`.

**Cost.** A new cluster elects its first leader that much later, which is 3.75 s with the default timeouts.
Later starts do not wait.

**Found by:** a tester of the operator's tools.
