# rare-corrections-hide-in-large-data

**How it showed.** Two of 300,000 rows were relabelled, and 5% were added. The warm start was short, and did not learn the corrections as a cold start did.

**Found by:** the developers, who had listed it as a known issue.

**The cause.** A model's sample has 65,536 rows, and its classes' sketches show a loss only if it outweighs the growth.

**The fix.** The shards already meet each distinct row once. They now multiply the rows' hashes into 8,192 truncated polynomials, which the
catalogue keeps: see `RowSetSketch`. The quotient of two such polynomials shows a single lost row among up to 63 new ones, however many rows stay.
By arithmetic, that holds for about 400,000 new rows in all.

**The tests.** `test_rare_corrections_do_not_hide_in_large_data`, and the sketch's own, which find one lost row among 900,000 old and 300,000 new ones.

**The cost.** The catalogue of data with 32,768 rows or more grows by two bytes a row, and by at most 1.1 MiB. Compact files leave the sketch out.

**What is left.** That is `rare-corrections-hide-among-very-many-new-rows`. To show that one set lies within another takes a summary that grows with
their difference, and a node must hold the whole header. To start cold whenever the sketch is full would end short warm starts for all very large data.
The shards' hashes also cover the label, so only the sample is used after a renaming.
