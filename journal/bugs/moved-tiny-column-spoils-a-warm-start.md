# moved-tiny-column-spoils-a-warm-start

**How it showed.** Four columns, one of them tiny, all drifted by 8 times their spread. A child of 40 rows had a log-loss of 1.77, where
one by commit e5a49b2c had 1.10. Over 12 draws of those rows the means were 1.43 and 0.79, and 0.84 without a parent. They are now 0.81
for that draw, and 0.75 for the mean. And if the user moved one strong tiny column by 12 times its spread, a child of 3,000 rows had 6.39,
against 2.23 without a parent.

**Found by:** a tester of [the fix for moderate moves](moderate-move-spoils-a-warm-start.md), which made the first case worse.

**The cause.** That fix leaves out a column that has moved by 4 times its size, but not one that both models clamp, as they do a tiny
one. So the tiny column's weights times its move went into the intercepts, and those of the others, which had balanced them, did not.

**The fix.** `Inheritance::has_clamped_column_moved` applies the same rule to such a column, if the job has the default `C`. It spares
[a narrow week](narrow-week-spoils-a-small-column.md), whose size is under a quarter of the parent's.

**The tests.** `test_a_tiny_column_may_move_by_some_times_its_spread_before_a_warm_start` in `tests/known_issues/test_sentinels.py`, and
`a_child_that_kept_a_moved_tiny_column_passes` for the audit.

**The measurements.** These are mean log-losses with 40 classes, and three large columns and a tiny one that all move by 6 or 7 times
their spread.

| The move | Rows | e5a49b2c | Before | After | No parent |
|---|---|---|---|---|---|
| A drift, with the same weights | 40 | 0.49 | 0.70 | 0.45 | 0.49 |
| | 500 | 0.34 | 0.45 | 0.33 | 0.33 |
| Another zero | 40 | 13.08 | 7.52 | 4.39 | 4.87 |
| | 500 | 9.03 | 4.61 | 2.49 | 2.45 |

Of 508 of [the random cases](narrow-week-spoils-a-small-column.md), 12 got another fingerprint. Four were better by a tenth, and none was
worse. The largest loss was in a chain of narrow weeks, from 4.96 to 5.22. Text has no limits, so its bits are the same.

**The cost.** Such a job has another fingerprint than at commit 5f82b141, although the recipe's number is the same. Nothing in a model says
which rule trained it. So if the audit of a child with such a column fails, it is run once more with the earlier rule, and either may pass.

**The attempts.** A first version did not spare narrow weeks. It changed 20 of 280 cases, and two chains with a trend got worse.

**What is not a bug.** Two other children of 40 rows were behind e5a49b2c's, by 4% and 11% in the mean of 12 draws. They beat a job without a parent
in every draw, and are the recorded cost of learning a drifted column afresh.

Weekly warm starts of ten epochs on 500 rows lose most of a large parent's accuracy, as they did at e5a49b2c. With 100 classes the log-loss
went from 2.53 to 5.05 in one week, to 5.77 in ten and to 5.61 in thirty. The exact minimiser of the tenth week's objective, with the same
`C`, has 4.92, and a top-1 of 14.1 against the chain's 15.8. So it is mostly overfitting to few rows, and it does not accumulate. A job without a parent
had 4.30, since it fits a calibration, which a warm start cannot.
