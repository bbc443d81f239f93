# A server stopped following when an excluded branch was renamed

**How it showed.** It refused the new model, and stayed on the former week's.

**Cause.** The store followed labels, and not branches. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** A branch that the model lacks stands for the labels that were under it. A class that is added under the new name later is not excluded.

**Test.** `test_exclusions_follow_splits_branches_and_roll_backs` in `python/tests/test_store_weeks.py`.

**Found by:** a tester of the store's fixes.
