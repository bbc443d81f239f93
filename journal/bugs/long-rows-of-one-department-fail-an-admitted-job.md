# long-rows-of-one-department-fail-an-admitted-job

**How it showed.** 40 classes with neighbouring labels had long texts, and 1,000 had titles. The job was admitted on ten nodes of 88 MiB and failed after 60 s, since one
step needed 66.6 MiB. With those labels spread out it trained. `train --memory 64MiB` took 85 MiB against 38.

**Found by:** a tester of the core.

**The cause.** By reading, the ranges of classes are cut, and their steps sized, by the mean length of all rows.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because its ten small nodes have a time limit.
