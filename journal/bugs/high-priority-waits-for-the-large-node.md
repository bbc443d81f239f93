# A job of high priority waited for the large node

**How it showed.** A job of low priority held the only large node, or the memory that was needed to parse a long text.
A job of high priority waited until it ended, and gave no reason.

**Cause.** Shares counted nodes and not their sizes, and steps had no claim on the memory of slices.

**Fix.** A job that cannot be placed on the free nodes takes the fewest that will do from the jobs behind it, at the end
of their epochs. They must leave it the free ones meanwhile. A step
[borrows a node](rereading-files-waits-for-own-slices.md). A job also starts without waiting for the temporary disk of
jobs of lower priority, which it pre-empts if the disks fill. A job that must wait for those ahead of it says so.

**Tests.** `a_job_takes_the_only_node_that_is_large_enough_from_a_job_behind_it` in
`crates/sim/tests/regressions/queue.rs`. In `crates/leader/src/queue/tests.rs`,
`a_step_takes_its_memory_from_the_slices_of_a_job_behind_it_but_not_of_one_ahead` and
`a_job_does_not_wait_for_the_working_space_of_one_of_lower_priority`.

**Cost.** A job that lends a node to a step loses that node's part of its epoch, or all of the epoch if it must cut its
data again.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
