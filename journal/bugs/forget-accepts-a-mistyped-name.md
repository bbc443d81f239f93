# `cluster forget` accepted a name that no node had

**How it showed.** With a mistyped name it said "is forgotten", and exited with 0. Jobs went on waiting for the real node.

**Cause.** The command may be repeated, and the node may have been forgotten by time already. The leader remembered neither, so
it accepted every name.

**Fix.** The cluster's record keeps the last 64 names that were forgotten, by an admin or by time. Any other name that is
neither a member's nor an absent node's is an error.

**Test.** `a_name_that_no_node_has_had_cannot_be_forgotten_but_a_forgotten_node_can_be_again` in
`crates/leader/tests/outages`.

**Cost.** One more field in the cluster's record. To forget a node again after 64 others is an error, which changes nothing.

**Found by:** a tester of the operator's tools.
