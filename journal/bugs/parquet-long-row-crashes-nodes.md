# parquet-long-row-crashes-nodes

**How it showed.** A file of 2.5 kB with one list of 30 million zeros crashed nodes of 128 MiB, and took a gigabyte in
`train --memory 64MiB`.

**The cause.** Only a page's stored bytes were counted, and a run of equal values is stored as a count.

**The fix.** Before a page is decoded, its repetition levels are scanned for the largest batch of rows, which may span
pages, and the memory for that batch is asked for. Asking for the whole page would have been simpler, but would refuse
ordinary files, whose pages hold far more than a batch. Strings that copy a long prefix, and the pages that a batch of
strings keeps alive, are counted too. So is the row into which a list is copied.

**The test.** `what_a_parquet_page_is_decoded_to_is_asked_for`, in `crates/data/tests/memory.rs`.

**The cost.** The repetition levels of lists are read twice.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
