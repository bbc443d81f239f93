# A map into a skipped label was said to match nothing

**How it showed.** A map that merged a quarter of the rows into the skipped label was refused.

**Cause.** The check saw only the labels of the rows that were kept.

**Fix.** A map that has renamed a row, or that names a skipped label, has matched.

**Test.** `test_a_skipped_label_follows_a_rename_and_not_a_merge` in `python/tests/test_store_weeks.py`.

**Found by:** a tester.
