# One node's late mount failed an admitted job

**How it showed.** A node started 10 s before its volume was mounted, was given a piece, and failed the job as bad input.

**Cause.** Any node could be given any piece, and the first that called the input bad was believed.

**Fix.** Only a node that has shown in its present session that it sees the files reads them, and the others are asked again
now and then. A node that calls a piece bad must show that again, while another tries the piece. If no node sees an admitted
job's files, the machines get ten failure timeouts before the job fails.

**Tests.** `test_a_node_that_has_not_mounted_the_files_is_left_out` in `tests/known_issues/test_fixed_input.py`.

**Cost.** A piece of shared files that has a bad row is read at least twice before the job fails.

**Found by:** a tester.
