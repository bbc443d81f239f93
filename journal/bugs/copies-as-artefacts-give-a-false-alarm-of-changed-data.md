# copies-as-artefacts-give-a-false-alarm-of-changed-data

**How it showed.** With doubled rows and `--copies artefacts`, scoring expected 13.6% of unseen brands for a true 40.2%, and warned of changed data.

**Found by:** a tester who worked as a user.

**The cause.** `--min-count` is then of distinct rows, but the estimate compared it with counts that include the copies.

**The fix.** The estimate multiplies it by the mean number of copies, and expects 41.1%.

**The test.** `test_artefacts_leave_the_expected_share_of_new_categories_alone`.

**The cost.** None.
