# train-passes-memory-limit

**How it showed.** `train --memory 128MiB` peaked at 474 MiB on long texts, and at 1,500 MiB before it refused a large
`--validation` file.

**The cause.** The parsers had no limit, and the held-out rows were all read before their size was checked.

**The fix.** For the parsers, see [long-text-passes-memory](long-text-passes-memory.md). The held-out rows are read
within the memory that ingest has left, and their size is checked after each batch. A long held-out row is cut into
terms while no other long one is.

**The test.** `it_keeps_to_its_memory_whatever_its_files_hold`, in `crates/cli/tests/train.rs`.

**The cost.** Held-out rows of over 64 KiB are read on one thread.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
