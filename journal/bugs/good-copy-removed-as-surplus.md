# The only good copy was removed as surplus

**How it showed.** A node returned after its copies had been made again. The other two copies of a catalogue had rotted.
The returning one was removed, and the model was lost.

**Cause.** The leader chose which copies to keep from the nodes' reports, which only say that a file exists.

**Fix.** Before any copy of a wanted object is removed, the copies that stay are read in full, by the new task
`VerifyCopies` (`leader/src/repair/verification.rs`). One that fails is set aside, and the next review chooses again.
Copies that were just written are verified too, because a disk may take writes and fail reads. Objects that no job wants
are not, so the weights of a replaced epoch cost nothing.

A first version also sent the task to suspected nodes. That delivered their postponed releases early, so their fenced
work was not counted as rejected. Verification now waits until such a node is back or down.

**Tests.** `the_only_good_copy_is_not_removed_as_surplus` and
`a_surplus_copy_is_removed_only_once_the_copies_that_stay_have_been_verified`. The checker demands at every removal that
two other copies are good, or were seen to be. Without verification, 15 of the first 2,000 seeds fail.
`of_two_copies_on_one_node_the_newer_is_kept` now answers the verification before it expects the removal.

**Cost.** A new task in the protocol. A surplus copy stays for at least one more review, and the copies that stay are read
once. So a node that returns after a repair has twice its own share read on the other nodes.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
