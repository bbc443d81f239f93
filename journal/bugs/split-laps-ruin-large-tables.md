# split-laps-ruin-large-tables

**How it showed.** With no options, a table of a million rows and two classes trained to a top-1 of 54%, where the model
that the rows were drawn from has 66%. Dense rows did the same. Every machine gave the same bits, so no test noticed.

**The cause.** The parts of a split lap were joined by `ΣΔ · max|Δ| / Σ|Δ|`. Each part takes a common feature's weight to
near its optimum, plus noise. With 40 noisy parts the rule gives about three times the mean change, which leaves the
weight further from its optimum than it began. Each part also dropped its small weights before they were combined.

**The fix.** A feature that chance puts in about 128 or more of each part's own rows gets the plain mean, and keeps its
small weights. Other features keep the old rule, and parts drop nothing. `RECIPE` rose to 5. A cluster used to refuse a
parent of another recipe, which would have ended every chain of warm starts, so it now takes one.

**The tests.** `a_million_sparse_rows_of_two_classes` and `a_million_dense_rows_of_two_classes`, in
`crates/local/tests/local/known_truth.rs`. `a_job_starts_from_a_model_of_an_earlier_recipe`
checks the parents.

**The cost.** Jobs with split laps give other bits, and keep more weights. Their parts are larger, within the same bounds
as before. [Recipe 5](../recipe-5.md) has the measurements.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
