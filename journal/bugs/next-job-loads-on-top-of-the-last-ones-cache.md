# A job loaded on top of the last one's cache

**How it showed.** With 1.4 million rows of binary features, on nodes of 320 MiB and 12 threads, up to 5 of 6 admitted jobs ran out of memory.

**Found by:** a tester of the core.

**The cause.** As in [the rows with missing vectors](missing-vectors-take-nodes-past-their-memory.md). A repeated value is stored once, so the stored size says little. Preloading also took no permit while it indexed.

**The fix.** `Layout::indexing_bytes` counts the stored block, the builder and the result. It sets how many blocks load at once, and preloading holds a permit of that size.

**The test.** `missing-vectors-take-nodes-past-their-memory` in `tests/bugs`.

**The cost.** Fewer blocks load at once where memory is tight.
