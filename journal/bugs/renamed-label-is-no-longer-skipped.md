# A renamed label was no longer skipped

**How it showed.** A warm start gave the skipped label's new name to 778 of 3,000 rows, and `evaluate` said 69.8% for 99.8%.

**Cause.** The skipped labels did not pass through the map.

**Fix.** The new name is skipped too, unless the parent, the judged model or the store shows that it is a class. If nothing shows either, and the rows have it, training asks.

**Test.** `test_a_skipped_label_follows_a_rename_and_not_a_merge` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
