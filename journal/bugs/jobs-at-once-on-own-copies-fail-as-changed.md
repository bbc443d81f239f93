# Jobs at once on machines' own copies failed as changed

**How it showed.** Of eight jobs on 16,000 files each, one or two failed because a file had changed, though none had.

**Cause.** A node that had dropped its record of the files for room refused its copy, and a second such refusal was believed.

**Fix.** Such a failure says that the node has forgotten. The leader has it look again, and does not count it.

**Test.** `a_node_that_has_forgotten_the_files_is_never_believed`. The tester's script shows the bug in only some runs.

**Cost.** None is known.

**Found by:** a tester, in a fix that had not been released.
