# Repair filled a small node's memory with copies

**How it showed.** In a test of the leader, a node of 32 MiB and a large one were the only two left of four. Repair gave
the small one a copy of all 60,000 objects, whose list takes more memory than it has.

**Cause.** Admission charges a node that does not lead for twice its share of the copies, and nothing kept it to that. The
only node of a zone gets a copy of everything in the same way.

**Fix.** The leader counts each node's copies. It takes a list that is far over a node's share from that node's tasks. It
sends no repair and no move to a node that has seven eighths of the copies that it can list, and makes it the last choice
for a job's saves. The node itself refuses a copy beyond its limit, as it does one beyond its `--disk`.

Charging every node for the worst case at admission would have refused jobs that work.

**Tests.** `repair_gives_a_small_node_no_more_copies_than_it_has_memory_to_list` in `crates/leader/tests/lists`, and
`no_more_copies_are_stored_than_there_is_memory_to_list` in `crates/worker/src/store/inventory.rs`.

**Cost.** If only such nodes are left, some objects keep one copy until another node is up. `cluster status` counts them.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
