# rows-without-vector-are-too-unsure

**This bug is open.**

**How it showed.** Rows that lacked their embedding were 68% right at a mean probability of 37%.

**Found by:** a tester.

**The cause.** Parts that say the same thing share their weight, and the text has one weight for all rows.

**What failed.** [The search](../calibration.md#a-search-in-place-of-a-formula) counts such rows in its loss, but they are few, and it still gives them 37%.

**What is left to try.** A factor on the scores of rows that lack a part, fitted on those rows. The model would then not be linear, which
explanations, the pruning of compact files and the estimator's `coef_` all rely on.

**The test.** `test_rows_without_vector_are_too_unsure`.
