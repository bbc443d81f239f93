# `--group-column` gave another model in each format

**How it showed.** Sellers that pandas held as floats gave one model from Parquet, and another from CSV or the frame. So did
booleans and timestamps.

**Cause.** A group was a hash of the cell as it was written.

**Fix.** `standard_value` gives a cell its standard spelling, or nothing for a missing mark. See
[cell-values.md](../cell-values.md). `--calibration-group` is spelt in the same way.

**Test.** `test_groups_give_one_model` and `test_a_calibration_group_may_be_spelt_as_any_file_has_it`.

**Cost.** Jobs whose groups were not in the standard spelling give other models.

**Found by:** a tester of the files that users bring.
