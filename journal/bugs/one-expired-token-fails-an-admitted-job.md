# one-expired-token-fails-an-admitted-job

**How it showed.** One `ExpiredToken` answer failed an admitted job for good.

**Found by:** a tester.

**The cause.** One node's failure to read was taken for bad input.

**The fix.** It has none of its own. The case has passed since the fix of [late-mount-on-one-node-fails-admitted-job](late-mount-on-one-node-fails-admitted-job.md), presumably because the step is now tried on another node. The store's answer is still sorted as a lasting one.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
