# hundreds-of-copies

**How it showed.** Over 126 copies of every row spoilt the probabilities. Copies also made small data pass for large, which cost 7
points.

**Found by:** the developers, who had listed it as a known issue.

**The cause.** The histogram of copies ended at 128, and the features of text were chosen by all rows.

**The fix.** The histogram has no end. Data counts as large by its distinct rows, which the sample of the rows estimates.

**What failed.** We also multiplied `--min-count` by the copies that every row has. That gained 0.1 points with three copies of
WordNet, and left ten distinct rows with no useful term. So copies still count towards it.

**The test.** `test_hundreds_of_copies` and `test_copies_of_every_row_do_not_change_the_features`.

**The cost.** Large data that is mostly copies now gets the runs of characters that small data gets, and so needs more time and
room.
