# An excluded class was answered after a roll-back or a split

**How it showed.** A list with the new name missed the former one after a roll-back, and the parts of a split class were answered.

**Cause.** The list followed only renames, and only forwards. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** It follows a split to the parts that are new, and finds the classes of an older model by their new names.

**Test.** `test_exclusions_follow_splits_branches_and_roll_backs` in `python/tests/test_store_weeks.py`.

**Found by:** a tester of the store's fixes.
