# Large `--validation` files were cut by other rules than they were read by

**How it showed.** A cluster scored 80,003 rows of 80,000, or failed on a table of which it could score the first 1,000
rows.

**Cause.** The client cut the files by the submission's options, and the node read each piece by the model's, which do
not exist yet at that time.

**Fix.** Every held-out text file is cut as a table, so each piece has the file's first line. `Piece::as_table` says so,
apart from the format. The node decides from that line as `evaluate` does, and drops the copy if it is no header. The
paths also keep their order.

**Test.** `held_out_rows_are_the_same_however_they_are_cut_and_whatever_the_model_is` and
`held_out_files_that_are_cut_are_scored_as_evaluate_scores_them`.

**Cost.** One more line in each piece. `Piece` changed in the protocol and the records.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
