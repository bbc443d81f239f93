# Python rounded large integer labels

**How it showed.** The labels 5, 2^63 + 1 and 2^63 + 2 in a list became two classes. So did large labels in a nullable
pandas column that was given to the estimator, and in a Polars or Arrow column with a missing value.

**Cause.** numpy and scikit-learn turned these labels into float64.

**Fix.** `exact_labels` converts the labels before either sees them. It keeps large integers as `uint64`, or else as
objects.

**Test.** `test_large_integer_labels_stay_apart` and `test_large_integer_labels_stay_apart_beside_a_missing_one`, in
`python/tests/test_tables.py`.

**Cost.** None.
