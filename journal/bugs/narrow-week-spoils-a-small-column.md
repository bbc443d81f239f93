# narrow-week-spoils-a-small-column

**How it showed.** A rate of 0.10 ± 0.03 varied a tenth as much within the child's week. The parent's log-loss on the next week
was 0.94, and the child's was 1.36. It is now 0.95. Columns of ordinary and of large size suffered in the same way.

**Found by:** a tester of recent fixes. It was what [an earlier fix](warm-start-forgets-a-weekly-rate.md) had left.

**The cause.** A warm start chose a column's factor and limits from its own rows alone. It clamped the column to the week's
range, and learnt so fast that the week's noise replaced the parent's weights, or the penalties wore them away. The guards had to
guess from two catalogues what the rows were like, and could not tell a constant column from one that had grown.

**The fix.** Ingest now sums up each numbered column: its centre, its spread and its effect on the labels. There is one rule, in
`ColumnRange::continued`: if the child's values lie within the parent's range, the column keeps the parent's size.

- Its limits take in the parent's and its own. Its centre is the child's, so a constant column is zero and stays as it was.
- It learns and pays the penalties more slowly, the less of that size the rows show.
- The model's catalogue has those units, so the next child inherits them.
- A column whose effect needs weights over 8 times as large is in new units, and starts a new range. An effect that it only
  shares with other columns does not count. Whole rows are in new units if every column has shrunk.

The [guards](changed-column-wrecks-a-warm-start.md) now see only columns that have left the range, and jobs with `--exact`.

Two smaller bugs were fixed with it. A centred flag that the child lacked went into the intercepts at its mean, and now counts
as zero. And the step that makes the schedule matched the features without memory planned for that.

**The tests.** `a_week_that_has_little_of_a_columns_range_does_not_spoil_it` and the three after it in `known_truth.rs`, the
last two in `tests/known_issues/test_sentinels.py`, and `making_a_warm_starts_schedule_has_room_to_match_the_features`. The
simulator's warm starts now have headers of their own, and its checker demands their copies.

**The cost.** Many warm starts on numbered columns get another fingerprint. Ingest scans its sample once more, and a cluster
matches the features twice for them. Stored statistics have another form, so a node's folder is at `revision.5`. A column
whose units have truly shrunk is learnt slowly if the rows are too few to show its effect clearly.

The fix also [caused a bug](unscaled-tiny-columns-are-never-learnt.md), where the parent had not recorded a column's size.

**The attempts.** With the parent's factor but the usual pace, a week with 3% of the spread still raised the log-loss by a
tenth. To follow every fall in size that an effect implied let chance shrink the size from week to week.

**The measurements.** There were 900 random cases, of which 24 were refused before and after for lack of classes. They had 2 to
40 classes, a column of size 1e-5 to 300 beside dense columns, flags or rows of length 1, and children of 12 to 6,000 rows.
Three in ten had `-C` or `--exact`. A run is worse if its log-loss rose by a tenth or its top-1 fell by 3 points, and otherwise
better if either improved by as much. The slower pace was added after a first run of these cases. No parent's bits changed.

| The child's column | Runs | Better | Worse | Mean top-1 before | After |
|---|---|---|---|---|---|
| Unchanged | 50 | 2 | 0 | 46.9 | 47.1 |
| Narrow | 50 | 21 | 0 | 47.9 | 53.2 |
| … and correlated with another | 50 | 23 | 0 | 45.0 | 51.7 |
| Four narrow ones | 49 | 21 | 0 | 40.8 | 48.4 |
| Constant | 49 | 11 | 0 | 43.8 | 46.4 |
| A chain of 12 narrow weeks | 47 | 24 | 1 | 38.9 | 44.2 |
| … of 12 mixed ones | 47 | 17 | 0 | 44.8 | 49.0 |
| … of 10 with a trend | 35 | 10 | 2 | 74.3 | 75.8 |
| In smaller units | 50 | 0 | 5 | 49.7 | 49.2 |
| In larger units | 50 | 0 | 4 | 47.4 | 47.4 |
| Wider, moved, absent, a flag, with sentinels, or whole rows shrunk | 399 | 29 | 7 | | |
| All | 876 | 158 | 19 | 47.8 | 50.0 |

Of the 19 worse runs, 14 had at most 40 rows. A chain's last model is still behind the first parent: the median ratio of their
log-losses was 1.40 for narrow weeks, where it had been 1.58. That includes weeks of 12 rows, which lack most classes.
