# small-columns-are-not-learnt

**How it showed.** With three of 20 columns divided by 100, top-1 was 68% whatever `C` was. scikit-learn has 82%.

**The cause.** Columns were only ever scaled down, and all share one step, so these learnt 10,000 times more slowly.

**The fix.** A column under an eighth of the usual size is scaled up, if the sample has 16 of its values. With `--exact`
or a given `C` the penalty stays on the user's weights, and the job lowers the factor if that penalty would be too
strong for the step. Otherwise the column is penalised as if the user had scaled it.

The first version measured a column without its outliers. A column of 1e-6 that was 0.5 in a few rows was then scaled up a
million times, and those rows got sure, wrong answers. The factor is now also limited by the furthest value in the sample,
which `a_small_column_with_rare_ordinary_values_does_no_harm` checks. Large values that the sample missed still met a
large weight, which was the bug [unsampled-spikes-give-extreme-scores](unsampled-spikes-give-extreme-scores.md).

A column of 48.85 ± 0.001 was still not learnt. It counted as constant under a 4,096th of its size, and as large above
that. A column is now small by its spread first, and the limit is a 131,072th if it is tiny and clearly useful. With that
limit for all columns, a day's timestamps were learnt as noise, and rows from a week later lost up to 14 points.

**The tests.** `columns_that_are_far_smaller_than_the_rest` and `columns_that_vary_little_around_a_large_value`, in `crates/local/tests/local/known_truth.rs`.

**The cost.** Data with such columns gets another hash and other bits, so a saved model of it has a data hash that this
version does not give. Small columns that are too rare for the sample are still not scaled up.

[Recipe 5](../recipe-5.md) has the measurements.

**More tests.** `a_timestamp_that_says_nothing_stays_small`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
