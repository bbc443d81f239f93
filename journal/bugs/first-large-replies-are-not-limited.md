# The first burst of large replies was not limited

**Found by:** a reading of the fix for [lists of jobs that aborted a small leader](lists-of-jobs-abort-a-small-leader.md).

**How it showed.** In a unit test, a node that had made only small replies of a kind made six large ones at once, where it
allows two. It had as many places again for requests that other nodes pass on. No abort of a real node was produced.

**Cause.** A node expected a reply to be no larger than the earlier ones of its kind, and let all such requests through.

**Options.** Every long reply could wait for one of the large replies' places. Then one large reply on a slow link would hold
up every `cluster status`.

**Fix.** A reply that is expected to be small has a place of another sort while it is made, and there are few of those. If it
turns out large, it moves to a large reply's place, or keeps its own if none is free. A request that has waited for such a
place looks again at what its kind has needed.

**Test.** `only_two_large_replies_are_held_at_once_even_after_small_ones_of_their_kind` in `crates/worker/src/intake.rs`.

**Cost.** For each 256 MiB, a node makes at most two lists, statuses of the cluster or descriptions of models at a time, and
one more for other nodes. Sending them is not limited further.
