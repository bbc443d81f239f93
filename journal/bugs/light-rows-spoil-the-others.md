# light-rows-spoil-the-others

**This bug is open,** and recipe 9 caused it. No fix has been tried.

**Found by:** a tester of that recipe's fixes.

**How it shows, and its cause by reading.** With 15% of the rows at weight 0.0001, top-1 was 39.2%, against 48.5% in 0.6.0. `RowWeights::unit_for` starts from the tenth percentile of the weights.
