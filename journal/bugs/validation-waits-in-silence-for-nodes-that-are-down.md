# validation-waits-in-silence-for-nodes-that-are-down

**How it showed.** The two nodes that had a job's `--validation` rows were killed, and it trained to its end on the others. It was then `done`, with its validation
pending and nothing in `waiting_for`, and `wait` neither ended nor said why. It ended once they were started.

**Found by:** a tester of the core.

**The cause.** By reading, the leader names the awaited rows only if they are set aside, or a node has been forgotten.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time. It could say that every copy is on a node that is down, as it does for class blocks.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because the nodes must be killed while the job trains.
