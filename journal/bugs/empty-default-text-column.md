# empty-default-text-column

**How it showed.** A table's column `text` was empty in every row, and no option named a column. `train` made a model without features, and
ended with status 0. With `--text-column text` the same file was refused.

**Found by:** a tester of the core.

**The cause.** Only columns that an option had named were checked.

**The fix.** A table's default column is checked too.

**The test.** `a_bad_row_is_named_with_its_line_however_the_table_is_cut`.

**The cost.** A saved model without features still opens, but `audit` refuses its data.
