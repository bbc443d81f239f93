# `wait` never tried the nodes that were up

**How it showed.** One of two zones was paused. The job finished on the other, but 4 of 40 commands waited for 15 minutes
and then failed.

**Cause.** `wait` asks for 5 s at a time, and each time began at the same node. It reached only that node's neighbours in
the connection file, which were in the same zone.

**Fix.** After a request has timed out, the next begins where it stopped. In a list of over eight nodes, successive tries
are also far apart.

**Test.** `a_wait_finds_the_few_nodes_that_are_not_silent` and
`turns_reach_every_node_and_two_rounds_leave_any_half_of_the_list`.

**Cost.** None.

**Found by:** a tester of the clients and connectors.
