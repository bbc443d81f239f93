# one-denial-at-a-pods-start-fails-the-whole-job

**How it showed.** A replacement pod met one second of 403, and exited with 2, for which the Kubernetes Job stopped every pod.

**Found by:** a tester of Kubernetes.

**The cause.** The first error of a starting machine became its status.

**The fix.** It tries the state four times, and then exits with 1. So it does if it cannot read a file of the command, once the run has begun.

**The test.** The case of this name in `tests/bugs`.

**The cost.** Wrong credentials for a run's state give status 1, and not 2.
