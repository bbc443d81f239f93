# A stray node made `wait` exit with status 2

**How it showed.** A healthy cluster was restarted, and a node with another cluster's disk came up first. `wait` exited with status 2
and a message about "this node's disk". `cluster recover` did the same after it had succeeded.

**Found by:** a tester of the operator's tools.

**Cause.** The node won the election, could not lead, and gave clients the reason as bad input, after which they ask no other node.

**Fix.** Clients get that reason as `Unavailable`, with the node's name.

**Test.** `a_stray_node_that_wins_an_election_does_not_make_a_request_bad_input` in the simulator.

**Cost.** If every node is pointed at the wrong etcd, a command says so only when it has run out of tries.
