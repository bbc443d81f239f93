# A frame was read by position once its columns were sorted

**How it showed.** A model was trained on a frame with the columns 3, 2, 1, 0 and with `feature_names`. The same frame got
other answers once its columns were sorted, and so did its rows as dictionaries.

**Cause.** A feature's index may stand for its name, and the model did not know that its columns had had other numbers.

**Fix.** The reading options have `had_numbered_columns`, which Python sets if `feature_names` replaces a number that is
not its column's position. A warm start inherits it. Such a model refuses numbers as the names of columns or as keys, in
Python and in `serve`, because they could mean either. An estimator still knows its frame's own names. Storing the old
names would not help: a frame of a bare matrix has the same columns as the sorted one.

**Test.** `test_shuffled_numbers_are_not_read_as_the_indices_of_names_that_went_by_position`.

**Cost.** Such a model needs its names or a matrix. The reading options changed in the protocol, the records and the
catalogue. Fingerprints did not. A model that was saved earlier does not have the note.

**More tests.** `test_a_number_is_no_index_for_a_model_whose_names_replaced_other_numbers`, for `serve`.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
