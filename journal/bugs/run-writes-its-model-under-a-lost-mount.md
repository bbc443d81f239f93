# run-writes-its-model-under-a-lost-mount

**How it showed.** The leader had lost the mount of `--out`. It wrote the model to its own disk, and all three machines exited with 0.

**Found by:** a tester of `run`.

**The cause.** Every follower had failed to find the leader's draft, and the leader then wrote the model alone.

**The fix.** The leader writes no large file. Other machines write and read them in its draft, and one then finds the committed model. If none can, the leader gives way. See [who-decides-a-run.md](../who-decides-a-run.md).

**The test.** The case of this name in `tests/bugs`.

**The cost.** One writer fewer, and one more round trip. A run that has a single machine left waits for a second.
