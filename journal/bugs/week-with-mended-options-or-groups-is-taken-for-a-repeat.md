# A week with mended options or groups was taken for a repeat

**How it showed.** A warm start with a further `--skip-label`, or with other groups, ended with 0, and the former model stayed.

**Cause.** No option counted in a warm start from the week's own model, and the hash of the rows left out their groups. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** The reading options count there, and the hash covers the groups and the test split.

**Test.** `test_a_week_with_mended_groups_is_judged` in `python/tests/test_store_weeks.py`.

**Found by:** a tester of the store's fixes.
