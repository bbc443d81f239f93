# A skipped label took the class of a rolled-back week with it

**How it showed.** A skipped label was merged into a class that only a rolled-back model had. Later models lacked that class.

**Cause.** Only the live model showed which names were classes, so the merge looked like a rename. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** The models that were stopped or rolled back since count too.

**Test.** `test_a_class_of_a_rolled_back_week_outlasts_a_skipped_label` in `python/tests/test_store_weeks.py`.

**Found by:** a tester of the store's fixes.
