# A restart of all nodes voided the next notice

**How it showed.** Five nodes got SIGTERM and were started again. Two then got notice, ended as drained, and were restarted by a
supervisor. The model moved back to them, and went with their machines.

**Cause.** Being under notice was a yes or no that lapsed after `--forget-after`. After a restart it held for every node, and so told
none apart. A drained machine that ran for longer than that time took last copies too.

**Fix.** Notices are numbered, and never lapse (`wire/src/drain.rs`). A node's number is one more than the highest that any node has
come back with, so nodes that stop together tie. The copy on the lowest number is never the surplus one. Repair gives each finished
model, and all that cannot be replaced, a copy on the lowest number that has room. The records' replicas move to the lowest numbers.
The time now only says for how long *all* copies avoid a node. A drain does not concern etcd's members.

**Options that were dropped,** all on paper.

- To keep all copies off a drained node for good. Every reboot sends SIGTERM, so a cluster would soon save everything on a few disks.
- To clear the older notices when too few machines are left without one. The third of three real notices then clears the first two.
- To count the earlier half of the machines as safe. That fails when more than half get notice.

**Tests.** The case of this name, `a_notice_holds_after_all_nodes_were_restarted_together_or_in_turn`,
`drained_nodes_take_no_last_copies_however_long_they_were_away_or_have_been_back` and
`replicas_leave_drained_nodes_for_those_that_join_later`.

**Cost.** Nothing tells a rolling restart from a series of notices. Unless the operator removes the marks, new copies go to the nodes
that went first for `--forget-after`, and afterwards one copy of each model and upload does, up to three quarters of those disks. That
was not measured. Once `--forget-after` has passed, a new upload may lie on drained nodes alone until repair has moved a copy.

**Found by:** a tester.
