# Added rows were learnt again after another week

**How it showed.** Without `--week`, a late retry added its rows to the next week's model, and was promoted.

**Cause.** Only the parent's own rows were compared. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** So are those of each earlier model to which rows have been added since.

**Test.** `test_rows_are_not_added_to_a_model_whose_parent_has_learnt_them` in `python/tests/test_store_weeks.py`.

**Found by:** a tester of the store's fixes.
