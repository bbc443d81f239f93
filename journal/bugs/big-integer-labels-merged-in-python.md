# Python rounded large integer labels

**How it showed.** The labels 5, 2^63 + 1 and 2^63 + 2 in a list became two classes. So did large labels in a nullable
pandas column that was given to the estimator, and in a Polars or Arrow column with a missing value.

**Cause.** numpy and scikit-learn turned these labels into float64.

**Fix.** `exact_labels` converts the labels before either sees them. It keeps large integers as `uint64`, or else as
objects. The estimator has its own `score`, because the inherited one rounded them too, and counted wrong answers as
right.

**Test.** `test_large_integer_labels_stay_apart`, `test_large_integer_labels_stay_apart_beside_a_missing_one` and
`test_the_estimators_score_tells_large_integer_labels_apart`, in `python/tests/test_tables.py`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
