# A week could not be run again after its class was renamed again

**How it showed.** Week 2 ended with 2, "two meanings", once week 3 had renamed its new name.

**Cause.** Its own map was applied once more, after all later ones.

**Fix.** A map that the store has, and that still holds, is applied only in its place.

**Test.** `test_a_weeks_own_map_is_applied_in_its_place` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
