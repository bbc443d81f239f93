# unsampled-spikes-give-extreme-scores

**How it showed.** Ten columns of about 1e-6 were 0.5 in one row of 10,000. Log-loss rose from 0.78 to 15.5.

**The cause.** The fix of [small-columns-are-not-learnt](small-columns-are-not-learnt.md) scaled such a column up as far
as the sample's values allowed. The rows that the sample missed then met weights of a hundred thousand.

**The fix.** The term lists now carry the power of two under each numbered feature's largest value, in the byte that
only text needs for the length of a name. A maximum depends on no order. A tiny column is raised only until that value
is 64 times the usual one, or a quarter of the square root of the rows, or as far out as the ordinary columns' own. A
fixed limit of 8 would let one outlier among millions of rows switch a column off. If most columns are tiny, so that
nothing is scaled up, a job with the default `C` lowers them to the same limit.

Spikes that come only after training cannot be counted. They are harmless in a column of noise, which
[is now muted](many-tiny-columns-overfit.md). In a useful column they are an extrapolation, as in any linear model.

A warm start at first kept the parent's huge weights for a column that now had spikes. They left no precision for the
others, and top-1 fell to 54% where a cold start had 62%. It now drops them.

**The tests.** `spikes_in_tiny_columns_of_noise_do_no_harm`,
`a_useful_tiny_column_is_scaled_up_only_as_far_as_its_spikes_allow` and
`a_warm_start_drops_the_weights_of_a_tiny_column_that_now_has_spikes`, in `crates/local/tests/local/known_truth.rs`.

**The cost.** One byte for each numbered feature while terms are counted. A useful tiny column with even one value that
is half a million times the rest is no longer learnt: top-1 fell from 79.5% to 61.7%, where scikit-learn has 61.8%. A
linear model cannot both use such a column and answer that row sensibly. A column that is tiny only around its centre,
such as 1 ± 0.001, shows an unsampled spike only if that passes the next power of two.

[Recipe 5](../recipe-5.md#huge-rows-tiny-columns-and-spikes) has the measurements.
