# A forgotten drain outranked a spot machine's notice

**How it showed.** Three of five nodes were drained for maintenance, and their notices never ended. The other two got SIGTERM,
were restarted, and took the models with them when they went.

**Cause.** Every node was under notice, and [a drain ranks after
SIGTERM](restart-of-the-staying-nodes-sends-copies-to-drained-ones.md). The cluster sees the same events in that entry's case and in this
one, so no ranking can be right for both. Ranking by time alone was tried, and loses the other.

**Fix.** A finished model, or an object that cannot be replaced, whose holders are all under notice also keeps a copy on the node that
an admin drained first (`choose_copies` in `leader/src/repair/mod.rs`). That copy is an extra one. To make it one of the usual two was
dropped on paper: it could put both in one zone, and would leave only one copy when the drained machines did go.

With that alone the case still lost a model. One that was being read, or was a running job's parent, was not gathered, and so did not
count as a finished model at all. Now only the gathering waits.

**Tests.** The case of this name, which now lets the copies settle at three, and `a_spot_notice_holds_before_and_after_a_drain_of_the_nodes_that_stay`.

**Cost.** While a cluster has both kinds of notice and no node without one, those objects have three copies. They fill up to three
quarters of a drained node's disk, leave less room for uploads, and give way only once that disk is nearly full.

**Found by:** reading that fix.
