# node-and-archive-writer-pass-memory

**How it showed.** While two nodes trained a job that nearly filled them, an archive got a model of 120,000 classes. A node of 128 MiB had 93, and its writer 49 more.

**Found by:** a tester of the known faults.

**The cause.** By reading, only the node's caches make room for the writer, and its tasks do not.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because it measures memory while two pieces of work overlap.
