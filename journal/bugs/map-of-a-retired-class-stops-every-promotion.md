# The map of a retired class stopped every promotion

**How it showed.** Later weeks ended with 2: "the label map matches no label".

**Cause.** The gate checked the store's old maps as it does a new one.

**Fix.** A store's maps are checked only when they are recorded.

**Test.** `test_a_map_is_checked_when_it_is_recorded_and_never_again` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
