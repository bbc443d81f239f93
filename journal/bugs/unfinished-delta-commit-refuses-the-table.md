# A temporary commit file made a Delta table be refused

**How it showed.** The table's log was said to lack the version that a writer was still committing.

**Cause.** Any name in the log with twenty digits counted as a version.

**Fix.** Only the names that the protocol defines count: commits, checksums, checkpoints, compactions and staged commits.

**Tests.** `test_a_commit_that_is_being_written_is_left_out` in `python/tests/test_delta.py`.

**Cost.** None.

**Found by:** a tester.
