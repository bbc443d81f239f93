# arrow-null-label-gets-a-class

**How it showed.** pandas wrote a categorical label with 75 missing values to Parquet, and Arrow's column of it was given as `y`.
Those rows were trained on and evaluated as the last class, with no warning. The same column of plain strings was refused.

**Found by:** a tester of the clients.

**The cause.** When numpy converts a chunked dictionary column of Arrow, it fills the nulls with one of the dictionary's values. So
the check for missing labels saw none. Weights and the columns of a table that is read as a matrix took the same way.

**The fix.** `with_nulls_plain` decodes such a column before numpy or scikit-learn is given it.

**The test.** `test_a_null_in_a_dictionary_column_of_arrow_is_not_taken_for_one_of_its_values`.

**A new bug.** Arrow cannot decode the categoricals of Polars, so `fit` failed on a valid table that had one with a null. A tester of the fix
found that. Such a column is now listed instead, and `test_a_categorical_of_polars_in_an_arrow_table_may_have_nulls` shows it. Decoding
also dropped the mark of a column of periods, so `fit` now decodes only a table of numbers
(`test_a_categorical_of_periods_with_a_null_is_read_as_dates_by_the_estimator_too`).

**The cost.** None. A column without nulls is left as it is.
