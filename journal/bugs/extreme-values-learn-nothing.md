# extreme-values-learn-nothing

**How it showed.** Rows multiplied by 1e15 or by 1e-15 trained without a word to a model that was no better than a
guess. So did one column of 1e25 among ordinary ones.

**The cause.** The typical `‖x‖²` was clamped to between 1e-20 and 1e20, and a column's factor to 1e-19, so the step was
wrong by the excess.

**The fix.** Norms are measured as `f64`. A job whose rows are far from length 1 multiplies all values by a power of two
before the kernel sees them, and converts the weights' unit back. A column's factor may be any normal `f32`. Typical
values under 1e-34 are refused, because their weights do not fit in an `f32`.

**The tests.** `values_that_are_huge_or_tiny` and `values_whose_weights_would_overflow_are_refused`, in
`crates/local/tests/local/known_truth.rs`. The random jobs of `same_bits.rs` now leave out the data that is refused.

**The cost.** None for ordinary data.

[Recipe 5](../recipe-5.md) has the measurements.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
