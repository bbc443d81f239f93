# A later merge brought back a rolled-back week

**How it showed.** After the next week's map had merged classes, the retry of a rolled-back week was promoted.

**Cause.** The merge changed the epochs or the terms that the job chose, and those counted as options. It came with, or outlasted, [the first fix of its kind](../repeats-and-label-maps.md).

**Fix.** Under another label map they do not count.

**Test.** `test_a_merge_that_changes_a_jobs_choices_revives_no_week` in `python/tests/test_store_weeks.py`.

**Found by:** a tester of the store's fixes.
