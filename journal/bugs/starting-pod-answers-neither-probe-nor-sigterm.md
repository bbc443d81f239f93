# starting-pod-answers-neither-probe-nor-sigterm

**How it showed.** While a starting machine waited for its bucket, `--health` was closed, and as a container's first process it ignored SIGTERM.

**Found by:** a tester of Kubernetes.

**The cause.** Both came with the node, after the state had been opened.

**The fix.** A thread answers both from the first moment, until the node has started.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
