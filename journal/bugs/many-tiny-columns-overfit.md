# many-tiny-columns-overfit

**How it showed.** With 300 rows, 10 real columns and 200 of noise at 0.001, top-1 was 61% where scikit-learn has 82%.

**The cause.** Rescaling makes all columns alike, and the default `C` then penalises them alike. That is right for a
measure in small units and wrong for noise, and their sizes cannot tell the two apart.

**The fix.** The sample now has each row's label, and `crates/data/src/ingest/noise.rs` estimates how much of each
column's variance lies between the classes. Tiny columns count as noise if none stands out, none is correlated with a
useful column, they show nothing together, and the most that the sample could have missed is worth less than their noise
costs. A job without a `C` *mutes* them: it gives them back the size that they had in the user's units. The example
blocks do not change, so a job with a `C` still minimises its objective.

A fixed bound on what may be missed failed with 2,000 columns, of which few rows fit in the sample. Asking that the
model be better at the worst case failed with 3,000 rows. A warm start mutes by at most 256, to keep the parent's weights.

The first version also muted columns whose possible use was merely small, to guard against later spikes. That lost a
class of 100 rows in 500,000, which one tiny column marked. It now does so only if the sample has 16 rows of every class.

**The tests.** `few_rows_do_not_overfit_many_tiny_columns_of_noise`, in `crates/local/tests/local/known_truth.rs`.
`many_tiny_columns_that_are_weak_but_real_are_learnt`, `a_tiny_column_that_only_corrects_another_is_learnt` and
`a_tiny_column_that_marks_only_a_rare_class_is_learnt` guard the other side.

**The cost.** Up to 6 bytes for each sampled row in a summary, and 8 more bytes of disk are reserved for each rescaled
column. Where the sample is too small a part of the data to be sure, nothing is muted. That cost a point at 10,000 rows.

[Recipe 5](../recipe-5.md#huge-rows-tiny-columns-and-spikes) has the measurements.

**More tests.** `a_warm_start_learns_although_tiny_columns_that_its_parent_used_have_become_noise`.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
