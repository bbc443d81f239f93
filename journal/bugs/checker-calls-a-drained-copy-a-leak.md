# The simulator called the further copy on a drained node a leak

**How it showed.** Four seeds of 0.9.0 ended with "a copy that nothing needs": `511002452`, `511096003 --data text`,
`511042567 --data text --tight-disks` and `511120634 --nodes 3 --tight-disks`.

**Cause.** In each, every node was under notice and an admin had drained one. The leader then keeps a further copy on that node, on purpose
and as `docs/operations.md` says, because either kind of node may be the one that goes. The checker predates that rule. The tests of the rule
never let the cluster settle, so they had not met the check.

**Fix.** The checker allows one further copy of an object, if every node that has it is under notice and one of them by an admin's drain. It
reads the notices from the nodes' folders. Removing the copy instead would have undone a fix against the loss of finished models.

**Test.** `a_drained_node_keeps_a_further_copy_only_while_every_node_is_under_notice` in `crates/sim/tests/regressions/drains.rs` reaches the
state by construction. It also requires the copy to go once a notice has ended.

**Found by:** the simulator.
