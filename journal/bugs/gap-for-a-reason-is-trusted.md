# gap-for-a-reason-is-trusted

**How it showed.** If many training rows lacked a cell for a reason, a table's model is too sure of a row that lacks it by chance.

**Found by:** the developers, who had listed it as a known issue.

**The cause.** One training file fits both kinds of new row, and no row shows which kind it is. Where the other columns said little, Bayes's rule with the true model was
right in 62% for the reason and in 8% by chance, at a stated 61% and 52%. When it was told that any row has a gap one time in ten, it stated 39% and 28%. No setting was
within 15 points of both and kept the top-1.

**The fix.** No model can have one. Only a batch tells the two apart, so scoring now warns if a column is empty far more often than in training. It used to wait until
nine cells in ten were empty.

**The test.** `test_scoring_says_when_far_more_cells_are_empty_than_in_training`. `test_a_cell_that_some_classes_lacked_may_be_missing_by_chance` still shows the fault.
Its former data was too easy: adding a tenth of the rows again with gaps passed it, and cost a real table 4 points.

**The cost.** None.
