# parser-aborts-node-on-wide-table

**How it showed.** A table of 2,000 rows and 1,000 number columns aborted nodes of 128 MiB, and LIBSVM lines of 1.9 MB
aborted nodes of 64 MiB.

**The cause.** A node reserved twice a chunk, and asked for the rest only after the chunk had been made. Nothing was
asked for the summary, the line, or the pairs of a numbered row while they grew.

**The fix.** All that a parser holds is a `Holding`, and is asked of its `MemoryLimit` before it grows: the line, its
fields or pairs, the row's terms, the chunk with its dictionary, and the summary. Chunks end where they did, so a piece
that is parsed again gives the same ones. A summary is also asked for before a merge decodes it.

A parser is now stopped just past the node's budget, so that figure would be poor advice. The refusal instead reads on
through the piece, and estimates its longest row and its final summary. A long text's terms are now counted, because the
bound that was used, one word for every two bytes, would refuse texts that fit.

**The test.** `crates/data/tests/memory.rs` counts every allocation of a parser, and fails if more than 2 MiB is ever
held without having been granted.

**The cost.** A few comparisons for each row, and one more pass over a cell of over 4 KiB. Their time was not measured.
`MergeSummaries` has a new field.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
