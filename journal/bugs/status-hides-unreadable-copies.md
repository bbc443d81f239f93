# The cluster's status hid unreadable copies

**How it showed.** A node could not read some of its copies. `cluster status` showed it as `up`, and did not name it.

**Cause.** The leader knew which copies were set aside, but its view of the cluster left them out.

**Fix.** Each node in the view has `unreadable_copies`, and the text has a line for each node that has any.

**Tests.** `jobs_name_the_nodes_that_cannot_read_what_they_wait_for` in the simulator's regressions, and
`only_a_node_that_cannot_read_some_copies_is_named_below_the_table` in `cli`.

**Cost.** One more field in the protocol.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
