# Missing labels in `y` could not be skipped when judging

**How it showed.** `evaluate(X, y, skip_label="")` refused a missing label, and so did `evaluate` and `audit` after `max_bad_rows`.

**Cause.** The package guessed whether the reader would take such a row, and knew only one of the options that make it.

**Fix.** The reader decides, as it does for a column. `audit` uses the model's limit on bad rows.

**Test.** `python/tests/test_arguments.py`: `test_a_missing_label_in_y_is_skipped_as_one_in_a_column_is`.

**Cost.** The labels of a matrix must still be whole.

**Found by:** a tester of the clients.
