# warm-start-barely-learns-added-terms

**How it showed.** After `--max-features` was lifted, top-1 was 70.3% warm and 73.9% cold.

**Found by:** a tester.

**The cause.** New terms counted only through the non-zeros, which rare terms hardly move.

**The fix.** If the features have grown by clearly more than the rows, the parent is outdated.

**What failed.** Training in full from the parent stayed 3 points behind, because a row that the parent has learnt has no
gradient.

**The test.** `test_terms_that_the_parent_left_out_are_learnt`.

**The cost.** Such a job takes as long as a cold start, and changes as many answers.
