# A frame's row was answered cell by cell

**How it showed.** A model of one text answered each cell of `frame.iloc[0]`, so a row-wise `apply` was 8% right against 97%.

**Cause.** Any sequence that began with a string was taken for a column of texts.

**Fix.** A sequence that names its cells is one row: a named tuple, a row of Spark, or a Series that has a model's column in its
index and not as its name. The first attempt left `predict_frame` repeating that answer for each entry of the index, which the
test of all interfaces showed.

**Test.** `test_a_model_of_one_text_gives_a_frames_row_one_answer` and `test_every_interface_gives_a_row_the_same_answer`.

**Cost.** None. A plain tuple is still a list of texts.

**Found by:** a tester.
