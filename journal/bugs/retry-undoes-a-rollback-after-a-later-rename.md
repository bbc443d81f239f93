# A retry undid a roll-back after a later rename

**How it showed.** Week 2 was rolled back, week 3 recorded a map, and a retry of week 2 made it live again.

**Cause.** A repeat was known by its fingerprint, which depends on the store's maps.

**Fix.** It is known by [what was asked](../repeats-and-label-maps.md).

**Test.** `test_a_rolled_back_week_returns_only_with_other_rows_options_or_map` in `python/tests/test_store_weeks.py`.

**Cost.** A hash of each row's cells in ingest.

**Found by:** a tester.
