# exact-small-c-stops-short

**How it showed.** On scikit-learn's wine data with `C` = 0.0001, `--exact` reached an objective of 0.770 in 100 epochs.
The optimum is 0.558.

**The cause.** The step is cut so that the penalty cannot wipe out the weights within a lap. A column that was scaled
down bears only a small share of that penalty, but its step was cut too.

**The fix.** Each job adapts the factors that ingest chose. If the step is cut, a rescaled column gets a larger factor,
which gives its step back as far as its own penalty allows. The intercepts' step rises with it. The stored data is the
same for every job.

**The tests.** `a_strong_penalty_does_not_keep_large_columns_from_being_learnt`, in
`crates/local/tests/local/optimum.rs`.

**The cost.** Such jobs give other bits, and convert the values of each example block when they load it.

[Recipe 5](../recipe-5.md) has the measurements.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
