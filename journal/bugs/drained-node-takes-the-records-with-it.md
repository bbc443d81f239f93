# drained-node-takes-the-records-with-it

**How it showed.** Without a leader, nodes that had the replicas of the records but no object ended as drained. It was never released.

**Found by:** a tester of this release's fixes.

**The cause.** A node with no copies needed no leader to be drained, and its replica was not looked at.

**The fix.** With a replica it ends undrained, and says that its disk must be kept.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
