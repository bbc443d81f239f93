# Reading rows for a model on all cores

**Problem.** `predict` and `evaluate` scored rows on all cores, but cut their texts into terms on one.

**Options.** Training cuts files into pieces and parses them side by side. For `predict` that would not help a compressed file or one large Parquet row group, and the pieces'
answers would have to wait for each other in memory. It was not built. Instead the threads take turns at one reader, 64 rows at a time, and cut their texts afterwards (2db02e0).
Bad rows are then still counted in order, and errors keep their lines. `predict` also reads one batch while it scores and writes the last.

All figures are from 8 threads of a machine that was overloaded, so the wall times are rough.

| Job | Before | After |
|---|---|---|
| 471,000 WordNet rows, with pairs and characters, from a compact file | 12.8 and 14.8 s | 8.5 and 9.5 s |

Writing Parquet with ids took 85 MB of memory for 250,000 listings, and 103 MB for 2.5 million.

**The limit.** One thread writes the answers and frees the rows. With only 12 classes, where scoring is nearly free, the busiest thread has a quarter of the 15 CPU seconds
that 2.5 million rows take. So such a model can use about four cores, and on that machine 8 threads took 11 s against 14 s for one. Models with thousands of classes are far from this limit.
