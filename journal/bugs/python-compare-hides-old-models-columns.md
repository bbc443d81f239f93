# Python's `compare` hid columns from the old model

**How it showed.** When the new model had been trained without one of a frame's number columns, `compare` scored the old
one with that column at zero, and called a worse model better.

**Cause.** One matrix was written, with the new model's columns, and both models read it.

**Fix.** `compare` makes each model's matrix from the table, and refuses if the old model would not find its own in the
new one's. A bare matrix is still taken to be numbered as the new model has it.

**Test.** `test_compare_does_not_hide_a_column_that_only_the_old_model_reads`, in `python/tests/test_numbers.py`.

**Cost.** Such a pair of models cannot be compared on a table.
