# Last week's answers were paired with other rows

**How it showed.** With the same ids in another order, 864 of 1,000 rows were called changed.

**Cause.** A pandas column was paired with the rows by position, and its index was ignored.

**Fix.** Both pairings are customary, so a column whose index has the rows' ids at other places is refused. That holds for `y` and `sample_weight` too. An index of 0, 1, 2 beside other ids says nothing.

**Test.** `python/tests/test_arguments.py`: `test_a_column_with_the_rows_index_in_another_order_is_refused`.

**Cost.** A program that shuffles both, and then resets only one index, needs `.to_numpy()`.

**Found by:** a tester who worked as a user.
