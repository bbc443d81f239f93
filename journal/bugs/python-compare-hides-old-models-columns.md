# Python's `compare` hid columns from the old model

**How it showed.** When the new model had been trained without one of a frame's number columns, `compare` scored the old
one with that column at zero, and called a worse model better.

**Cause.** One matrix was written, with the new model's columns, and both models read it.

**Fix.** Each model gets a file of its own from the table, as in `evaluate`. A bare matrix is still taken to be numbered
as the new model has it. The first fix only refused such a table, which left no way to judge the dropping of a column.

**Test.** `test_compare_does_not_hide_a_column_that_only_the_old_model_reads`, in `python/tests/test_numbers.py`.

**Cost.** A table is written to `TMPDIR` twice.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
