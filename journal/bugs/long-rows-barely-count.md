# long-rows-barely-count

**How it showed.** With nine rows in ten of 10 words and the others of 1,000, top-1 on held-out long rows was 48%, where
scikit-learn has 65%.

**The cause.** A row's step is at most a cap divided by its `‖x‖²`, and both the cap and the step followed from the
median row. So the cap acted as a tiny sample weight on long rows until the very end of the job.

**The fix.** Ingest also measures the `‖x‖²` of the long rows. The step falls geometrically to the one that suits them,
as far as the number of updates of each weight allows, and the weights are finer. A fall without that limit cost a point
on real word counts. The longest half percent of the rows still count as outliers.

**The tests.** `rows_of_uneven_length`, in `crates/local/tests/local/known_truth.rs`.
`a_few_huge_rows_with_the_wrong_labels_do_not_wreck_the_model` guards the other side.

**The cost.** Numbered rows of uneven length give other bits, and such a model may keep more weights. On one real set,
short rows lost half a point while long ones gained. With ten epochs of `--exact`, the long rows' scores are still
somewhat too large.

[Recipe 5](../recipe-5.md) has the measurements.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
