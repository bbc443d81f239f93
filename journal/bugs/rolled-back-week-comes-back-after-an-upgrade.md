# A rolled-back week came back after an upgrade

**How it showed.** A repeat of a week that was rolled back under 0.11.0 ended with 0, and was live again.

**Cause.** A repeat was known by its fingerprint, which a new recipe changes.

**Fix.** It is known by [what was asked](../repeats-and-label-maps.md). For an earlier release's entry, the options and each class's number of rows come from the model's copy.

**Test.** `test_a_repeat_of_the_rolled_back_week_stays_out_under_this_release` in `tests/upgrades/test_store.py`.

**Cost.** Such a week needs a new name if only its texts have been corrected, or its copy has been deleted.

**Found by:** a tester.
