# A warm week that was run again kept the wrong map

**How it showed.** A corrected map ended with 0, and the wrongly merged class was still gone two weeks later.

**Cause.** A warm start added its parent's map, which had the wrong line.

**Fix.** The store's map says that a label stays once its line has been taken out. A model that still has the line is rejected. Dropping the parent's whole map would have lost the lines that the store was never given.

**Test.** `test_a_corrected_line_is_not_inherited` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
