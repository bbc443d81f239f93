# A thousand readers buried a small store

**How it showed.** 1,024 nodes began to read together. One of the store's servers fell into answering 429 or too late, and the reading had not ended after 317 s.

**Found by:** the first run of 1,024 nodes with a gentle state.

**The cause.** Each node narrowed only its own requests, and only after its first answers.

**The fix.** The leader keeps [a window of readers](../crowd-on-machines.md#reading-buried-the-store).

**The test.** `the_readers_follow_what_the_store_can_serve`, and the same job on the same machines.

**The cost.** With over 128 threads, the first pieces are read in a few more rounds.
