# Rows without a value became test rows in CSV

**How it showed.** With `--test-split seller:50`, Polars' CSV file had 719 test rows and its Parquet file 119. A model of the
second was judged on 600 rows that it had learnt.

**Cause.** The split hashed the text `NaN` like any seller.

**Fix.** `standard_value` gives a cell its standard spelling, or nothing for a missing mark. See
[cell-values.md](../cell-values.md).

**Test.** `test_a_row_without_a_value_is_never_a_test_row` and
`no_model_is_judged_on_a_row_that_it_or_its_parent_has_learnt`.

**Cost.** A model's options have a new key. A real value `NA` is never a test row.

**Found by:** a tester of the files that users bring.
