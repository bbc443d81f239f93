# A growing folder hid a stale copy

**How it showed.** While new files kept arriving, 6 of 6 jobs learnt labels that only one stale machine had.

**Cause.** If a second look found anything new, the leader gave up comparing and trusted the node with the most files.

**Fix.** That node's listing now only chooses the names and the tables' versions. The nodes are compared again on those, and
must agree.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** A growing folder is surveyed and listed once more. A job is refused if a copy still lacks a listed file at the
second look, or a listed file keeps changing.

**Found by:** a tester.
