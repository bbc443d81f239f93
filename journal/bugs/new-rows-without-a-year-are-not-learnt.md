# new-rows-without-a-year-are-not-learnt

**How it showed.** Warm starts were 1.2 to 1.5 points under cold ones when the share of missing years changed. We then found 18 points.

**Found by:** a tester of missing years.

**The cause.** A warm start's step follows the share of its rows that are new. But those few may be all the rows that lack the year, or most that have one.

**The fix.** The rows with such a column, and those without it, are each judged as a class is: by how much they have grown. The job is at least that new.

Cells have top-1 from one run. The parent has 12,000 rows, and its child 600 more. Nine in ten rows without a year have the latest class.

| Old and new rows without a year | Cold | Warm, before | In full from the parent | Now |
|---|---|---|---|---|
| 0 and 5% | 64.4 | 62.2 | 63.2 | 64.4 |
| 0 and 30% | 67.4 | 49.1 | 66.0 | 67.4 |
| 5 and 30% | 67.5 | 66.9 | | 67.0 |
| 95 and 10% | 60.4 | 56.8 | 58.6 | 60.4 |

Training in full was not enough, so a large change starts cold.

**The test.** `test_a_few_new_rows_teach_what_the_parent_hardly_saw`.

**The cost.** Such a job takes a cold start's time. One whose share stays the same is as short as before.
