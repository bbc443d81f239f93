# A small node that had led passed its memory

**How it showed.** Under long runs of faults, a node of 96 MiB that had resigned failed an allocation of 371 kB
([fault-checks.md](../fault-checks.md)). Another, which had led three times, peaked at 98.6 MiB resident.

**Cause.** Neither run was repeated, so this is from reading the code. A leader's state is many small allocations in the heap, and tasks take
their memory in mappings. When a term ends, the tasks are offered the leader's share at once, but:

- The heap's holes still count against `RLIMIT_DATA`, even once they are trimmed.
- They stayed resident until the next trim, for up to half a second.

**Fix.** A large allocation for which the system refuses a mapping is made in the heap's holes (`base/src/heap_holes.rs`). The heap is
trimmed before the leader's share is given to tasks.

**Test.** `large_allocations_get_the_memory_that_small_ones_have_left`, in `crates/base/tests/allocator.rs`. The earlier trim has no test.

**Cost.** One more trim each time that the leader's share falls. An allocation that is larger than every hole can still be refused.

**Found by:** the check of the promises on real processes.

**It is still open.** A tester ran eight profiles of the history checker on 0.8.0. In `rough`, with seed 80111, a node that had led three
terms peaked at 101,814,272 bytes, with a `--memory` of 100,663,296. That did not repeat, so there is no script, and the cause is unknown.

A leader of that size was later measured over its budget, with [38 MiB of the program's own code](../resident-code.md) resident.
