# A dead disk still counted as a copy

**How it showed.** One node's file system was shut down. The node stayed `up`, nothing was repaired, and the next lost
disk destroyed a model.

**Cause.** An error from `open` was ignored unless it was `NotFound`, and the watchdog noticed only operations that hang.

**Fix.** Any failure to open or read a copy [sets it aside](read-error-deletes-last-copies.md), and the leader steers new
copies away from that node. The store also probes its disk twice in each failure timeout, by reading the format file and,
if that fails, three copies. If nothing can be read for one failure timeout, the node leaves its session until something
can. That is better than setting every copy aside, because each would have to be read in full before it counted again.

**Tests.** `the_copies_on_a_disk_that_stays_unreadable_are_made_again_elsewhere`, and the simulator's lasting fault
`UnreadableDisk`. The checker gives a commit no credit for a copy on a disk that has been unreadable for a minute.

**Cost.** One `open` and one `pread` on each node twice in each failure timeout.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
