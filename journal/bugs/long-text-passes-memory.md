# long-text-passes-memory

**How it showed.** With `train --memory 64MiB`, one text of 4 MiB took 644 MiB. A wide table and a large zstd window
passed the limit too.

**The cause.** On one machine the parsers had no memory limit.

**The fix.** Each parser gets an equal share of ingest's memory, and asks it as it would ask a node. If one needs more,
the pieces that are left are parsed on half as many threads. A lone parser at last gets the store's unused memory too,
and only then is the job refused. No thread waits for another, so they cannot deadlock. The merged summary is checked
after each piece, and large chunks are scattered on fewer threads.

**The test.** `it_keeps_to_its_memory_whatever_its_files_hold`, in `crates/cli/tests/train.rs`.

**The cost.** A piece that outgrows its share is parsed again. A pipe that is not copied cannot be, so a data set with
such a pipe is parsed on one thread.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
