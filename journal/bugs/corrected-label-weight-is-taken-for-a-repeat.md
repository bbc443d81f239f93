# A corrected label weight was taken for a repeat

**How it showed.** A week with its weight on another label ended with 0, and the former model stayed.

**Cause.** The request had only the weights, since their labels may be renamed. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** It has the labels too, which are compared by their newest names.

**Test.** `test_a_week_with_another_weight_or_skipped_label_is_judged` in `python/tests/test_store_weeks.py`.

**Found by:** a tester of the store's fixes.
