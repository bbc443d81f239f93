# A node that was drained while it was down took last copies

**How it showed.** Two nodes crashed in turn, and each was drained. They were started again, the model moved back to them, and it went
with their machines.

**Cause.** Only a node's own mark put its next process under notice, and a node that is down writes none. Nor does one that is killed
as soon as `drain` returns.

**Fix.** Before `drain` returns, the cluster's record lists each node that has not reported its mark. The leader gives such a node its
notice when it joins, even if it had been forgotten. A node that joins with an empty disk is a replacement, and gets none.

**Tests.** The case of this name, and `drained_nodes_take_no_last_copies_however_long_they_were_away_or_have_been_back`.

**Cost.** A new field in the cluster's record, which remembers 256 such nodes.

**Found by:** a tester.
