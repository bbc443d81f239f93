# A row that only the old model could read was in no segment

**How it showed.** With `--old-data` or a frame, the new model could read none of one shop's 400 rows, and `--by shop` did not list that shop.

**Cause.** A row's segment came with a model's answer. The old model's own rows do not have the column, and the new model gave no answer.

**Fix.** Every reader takes a row's ids before its features. So the new model's reader keeps those of the rows that it leaves out, and the pairing gives them to the old model's answers.
[An earlier fix](old-data-must-have-the-by-column.md) read the column from the old model's rows, which need not have it. A row that is too broken to show its value is in the segment of rows that have none.

**Test.** `test_a_frames_row_that_the_new_model_cannot_read_is_in_its_segment`. `test_a_row_that_one_model_cannot_read_is_wrong_for_it` again requires the same segments from a file, a frame and `old_data`.

**Found by:** a tester of the gate's fixes.
