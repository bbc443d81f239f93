# exact-drifts-with-many-epochs

**How it showed.** After 1,000 epochs of `--exact`, `coef_` differed from scikit-learn's by 959% of its length, and the
objective was further from the optimum than after 100.

**The cause.** Adding one vector to every class's weights changes no probability. Normalizers that are held still keep
the penalty from pulling it back, while noise pushes it on.

**The fix.** The exact recipe adds up each row's mean `w·x` over the classes, in spare bits of the row's partial sum.
The row's next normalizer is lowered by a quarter of that, and all the classes follow it. At the optimum the mean is
zero, so the optimum does not move. The saved weights themselves are right, whoever reads them.

**The tests.** `many_epochs_add_no_common_vector_to_the_classes_weights`, in `crates/local/tests/local/optimum.rs`.

**The cost.** `--exact` gives other bits. It took 2% and 7% more processor time on two sets, and its replicas send fewer
zeros to each other. The true class's score is measured to 1/4,096.

[Recipe 5](../recipe-5.md) has the measurements.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
