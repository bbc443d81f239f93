# unsampled-spikes-give-extreme-scores

**How it showed.** Ten columns of about 1e-6 were 0.5 in one row of 10,000. Log-loss rose from 0.78 to 15.5.

**The cause.** The fix of [small-columns-are-not-learnt](small-columns-are-not-learnt.md) scaled such a column up as far
as the sample's values allowed. The rows that the sample missed then met weights of a hundred thousand.

**The fix.** The term lists now carry the power of two under each numbered feature's largest value, in the byte that
only text needs for the length of a name. A maximum depends on no order. A tiny column that is not clearly useful is raised only until that value
is 64 times the usual one, or a quarter of the square root of the rows, or as far out as the ordinary columns' own. A
fixed limit of 8 would let one outlier among millions of rows switch a column off. If most columns are tiny, so that
nothing is scaled up, a job with the default `C` lowers them to the same limit.

Spikes that come only after training cannot be counted. They are harmless in a column of noise, which
[is now muted](many-tiny-columns-overfit.md). In a useful column they are an extrapolation, as in any linear model.

The first version limited useful columns too, and had a warm start drop their weights. That was worse than the bug: one
sentinel of 999 cost every row up to 24 points of top-1. A linear model cannot both use such a column and answer that
row sensibly, so the column is now learnt, and ingest warns.
[Clamping the value](spikes-in-a-useful-tiny-column-give-extreme-scores.md) later did both. The first version also added a field to the schedule, so that models which
had been saved with recipe 5 could not be audited. It is gone again.

**The tests.** `spikes_in_tiny_columns_of_noise_do_no_harm`, `spikes_do_no_harm_in_tiny_columns_that_may_be_useful` and
`one_outlier_does_not_keep_a_useful_tiny_column_from_being_learnt`, in `crates/local/tests/local/known_truth.rs`.

**The cost.** One byte for each numbered feature while terms are counted. A column that is tiny only around its centre,
such as 1 ± 0.001, shows an unsampled spike only if that passes the next power of two.

[Recipe 5](../recipe-5.md#huge-rows-tiny-columns-and-spikes) has the measurements.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
