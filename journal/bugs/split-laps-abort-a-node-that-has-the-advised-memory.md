# split-laps-abort-a-node-that-has-the-advised-memory

**How it showed.** With split laps and `--block-width 2`, nodes of 32 threads and the advised memory failed an allocation of 21 MiB.

**Found by:** a tester.

**The cause.** Threads' stacks had taken the memory, as in [many-threads-abort-a-small-node](many-threads-abort-a-small-node.md).

**The fix.** That bug's. The case then ran its 24 jobs without a crash.

**The test.** The case of this name in `tests/bugs`.

**The cost.** That bug's.
