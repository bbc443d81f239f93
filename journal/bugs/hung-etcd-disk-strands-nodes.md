# hung-etcd-disk-strands-nodes

**How it showed.** One etcd member's disk hung. The nodes that used that member never found the next leader.

**Found by:** a tester.

**The cause.** Such a member answers a serializable read at once, from a copy that no longer changes, so no call was ever hedged.

**The fix.** `peek` asks for a linearizable read, and takes the member's own copy only after the next member has had its turn. A transaction that times out moves on to the next member.

**Not taken.** Linearizable reads alone would fail while all three disks are merely slow.

**The test.** The case of this name in `tests/bugs`.

**The cost.** Each such read takes a round trip among etcd's members. It was not measured with 1,000 nodes.
