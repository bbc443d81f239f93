# small-job-of-few-classes-is-refused-for-memory

**How it showed.** 40 MB of titles in 1,000 classes were refused on four nodes of 256 MiB, for needing 374 MiB to work in. With `--part-rows 400000` the same nodes
trained them in 75 MiB, and `train` gave the same fingerprint either way.

**Found by:** a tester of the system's limits.

**The cause.** The layout assumes that one block has all the rows, so the planner reserves memory to combine a lap that is never split. Fewer classes need more: `plan`
said 451 MiB for 100, and 104 for 4,000.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because its controls are large jobs with a time limit.
