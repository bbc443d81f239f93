# A broken link made a block in a node's memory count as gone

**How it showed.** An example block had lost both disks, and one node had it in memory. While the other nodes could not reach that node, the job
failed for good with "every copy of example block 2 is gone". The node was up, and was being asked to save the block.

**Found by:** a search for the cause of a failure of [full-memory-and-disk-save-no-lost-block](full-memory-and-disk-save-no-lost-block.md).
That had [another cause](../unsteady-tests.md).

**Cause.** The broken link cost the node its place in the job. When another node then failed to load the block, the leader inferred that no cache
outside the job had it, and forgot those caches. [That rule](job-loads-for-ever-from-an-empty-cache.md) took a failed call for an answer.

**Fix.** Other nodes' caches are forgotten only once the rescue has asked each of them for the block, and each has said that it lacks it.

**Test.** `a_broken_link_to_the_last_memory_of_a_block_fails_no_job` in the simulator, whose first seed failed without the fix. Its first two forms passed
without the fix, because they removed no copy. It now asserts that the block is on no disk.

**Cost.** A job tries to load such a block for one more review.
