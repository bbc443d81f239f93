# plain-tables-get-too-unsure-answers

**How it showed.** On noisy tables of distinct rows, release 0.7.0's probabilities were 5 to 9 points too low.

**Found by:** a tester.

**The cause.** The fit and the scores' growth were measured at different steps, so the noise of the larger step passed for growth. And the measuring epoch's step was too small to remove the noise that it started with.

**The fix.** Both measurements have the same step, and the step falls smoothly to the first: see [Noise that passed for growth](../calibration.md#noise-that-passed-for-growth), which also has what failed.

**The test.** The script of this name.

**The cost.** Only data with over two rows for each weight changes. Four drawn tables without noise lost up to 0.2 points of top-1, and up to 0.4 with `--epochs 3`. None had a clearly higher log-loss.
