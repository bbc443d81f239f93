# `tune` scored held-out rows that training skips for their weight

**How it showed.** A table of 1,000 rows got 900 more whose weight was empty, negative or no number, and was tuned with
`--max-bad-rows`. The model had the same fingerprint as before, but the trial's top-1 fell from 100% on 95 held-out rows
to 54% on 176. Such figures can choose the wrong settings.

**Cause.** The held-out rows are picked out by the reader of queries, which did not look at the column of weights. This
held for tables and for Parquet.

**Fix.** That reader reads the weights when it picks out held-out rows, so it skips the rows that training does. Files
given to `--validation` or `evaluate` still need no weights.

**Test.** `a_row_that_is_bad_for_its_weight_is_not_among_the_held_out_rows`.

**Cost.** None.

**Found by:** a tester of the clients and connectors.
