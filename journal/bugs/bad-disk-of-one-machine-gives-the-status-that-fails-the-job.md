# bad-disk-of-one-machine-gives-the-status-that-fails-the-job

**How it showed.** A machine with a full or read-only disk exited with 2, for which the Kubernetes Job stops every pod.

**Found by:** a tester of `run`.

**The cause.** Errors of the machine's own folder counted as bad input.

**The fix.** Once the job is pinned, every error of a machine's own gives status 1.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
