# A retry of a week of added rows was promoted again

**How it showed.** The repeat learnt its rows twice and became live, and `rollback` then stayed in that week.

**Cause.** The test for a warm repeat compared the data's hash, which with `--new-rows add` covers the parent's features.

**Fix.** It compares the hash of the rows as they were read. Rows that are added to the model which has learnt them are never promoted, under any week.

**Test.** `test_added_rows_are_not_learnt_twice` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
