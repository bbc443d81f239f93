# missing-years-say-nothing

**How it showed.** If 1 or 2% of the rows lacked a year, and that predicted their class, they got sure and wrong answers. If many
lacked it, the years themselves were hardly learnt.

**Found by:** a tester of [the earlier fix](ten-zeros-hide-a-column-of-years.md).

**The cause.** A column has one weight for each class. That fix chose whether it served the values or their absence, and did so
only for columns that half of the rows had.

**The fix.** Such a column's zeros now always count as its middle, and the catalogue gets one more feature that is 1 in those rows.
Nothing is lost, so nothing has to be chosen. A column that most rows lack is filled in too, if it is large and its values clearly
say something.

Cells have the top-1 of the rows with a year and of those without, from one run on 12,000 sparse rows. Nine in ten of those without
have the latest class. The last column is from a matrix in which we standardised the years and added the flag ourselves.

| Rows without a year | Before | Now | By hand |
|---|---|---|---|
| 1% | 93.4, 2.5 | 93.6, 94.3 | 94.0, 91.8 |
| 5% | 92.2, 4.8 | 93.4, 90.5 | 93.6, 90.1 |
| 30% | 74.6, 65.1 | 93.4, 91.4 | 93.7, 91.5 |
| 60% | 32.2, 91.5 | 92.9, 91.6 | 93.5, 91.7 |
| 90% | 32.2, 91.9 | 88.1, 92.0 | 91.9, 92.1 |
| 98% | 33.9, 92.0 | 72.6, 92.0 | 85.6, 92.0 |

**The test.** `tests/known_issues/test_missing_years.py`.

**The cost.** Each such column adds a feature, and two non-zeros to each row that lacks it. Python's `coef_` has no place for that
feature. A model still has at most 16 such columns, and `--exact` has none.
