# An interrupted `cluster up` left a node that no command could find

**How it showed.** In 9 of 22 interrupts, one node ran on without a pid file. `cluster down` left it running, and every
later `cluster up` failed.

**Cause.** The child left the terminal's session before the parent wrote its pid file.

**Fix.** The child writes the file itself, before it leaves the session.

**Test.** `test_a_killed_cluster_up_leaves_no_node_that_the_next_cannot_find`.

**Cost.** None.

**Found by:** a tester of the operator's tools.
