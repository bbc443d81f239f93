# A client wandered into another cluster

**How it showed.** A drained machine joined a second cluster that had the same credentials. An open client's own node restarted, the client asked the machine that it
had heard of, and its `delete(1)` deleted the second cluster's job 1.

**Found by:** a tester of the operator's tools.

**The cause.** A client trusted every address that it had been told, and no message named a cluster.

**The fix.** A leader's reply names its cluster, and the client sends the first name that it hears with every request. The leader of another cluster does
nothing for it, and the client goes on to its other nodes. The check is on the leader's node, because a new node's disk does not know its cluster yet.

**The test.** `a_leader_does_nothing_for_the_client_of_another_cluster`, and the script of this name.

**The cost.** The protocol changes. A client that outlives its cluster must connect again. A client's very first request still goes to whichever cluster its file's addresses lead to.
