# An overfull leader stopped repair

**How it showed.** A cluster of mixed sizes lost all its large nodes. A small one led without lists of copies, so the
objects that had lost a copy stayed on one disk until a large node returned.

**Cause.** Repair compared a list of all copies with all wanted objects, and that leader had no memory for either.

**Fix.** Such a leader goes through the hashes in windows of about 2,048 objects (`leader/src/repair/sweep.rs`). It asks
the nodes for their copies in one window, has the missing ones made by the usual rules, and goes on to the next.

**Tests.** `an_overfull_leader_repairs_every_object_and_removes_none` in `crates/leader/tests/lists`, and
`a_leader_that_is_too_small_for_the_lists_keeps_to_its_memory_and_still_repairs` on real nodes. An older test took a
disk's use of 0 to show that no copies were listed. The use is now counted, so it checks that no repairs are.

**Cost.** A new task in the protocol. Each window takes a few reviews, so repair is slower than usual.

**Left.** That leader still runs no job and answers no query, because their lists do not fit in its memory. It says so,
and how much it would need.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
