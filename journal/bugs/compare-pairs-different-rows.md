# `compare` paired different rows

**How it showed.** Two models read different columns, and each had one bad row of its own. Two models that always agreed
were reported to differ on 8.8% of the rows. If only one model had a bad row, the command failed.

**Cause.** Each model skipped its own bad rows, and only the labels and the final counts were compared. In a file that is
sorted by label, those agree.

**Fix.** Each answer has its row's number among all rows, and only equal numbers are paired. `--max-bad-rows` limits the
rows that are left out for either model.

**Test.** `a_row_that_only_one_model_cannot_read_is_left_out_for_both`.

**Cost.** Eight bytes for each row of a batch.

**Found by:** a tester of the clients and connectors.
