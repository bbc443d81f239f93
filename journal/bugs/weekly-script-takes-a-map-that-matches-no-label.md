# The weekly script took a map that matches no label

**How it showed.** `submit` alone refused the map. After `rename` it passed, and 49 of 600 rows got the retired label.

**Cause.** `rename` checked no labels, and the job took the map for an inherited one.

**Fix.** A store checks a map when it records it.

**Test.** `test_a_map_is_checked_when_it_is_recorded_and_never_again` in `python/tests/test_store_weeks.py`.

**Cost.** `rename` refuses a map of which the store knows no label.

**Found by:** a tester.
