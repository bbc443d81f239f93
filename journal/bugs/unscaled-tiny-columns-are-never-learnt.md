# unscaled-tiny-columns-are-never-learnt

**How it showed.** Of 100 columns, 40 of size 0.001 were only in the last 0.5% of the parent's rows. Four weekly warm starts, which
had them in every row, reached a top-1 of 47.0 to 52.0. Those of commit e5a49b2c reached 62.2 to 63.2. It is now 62.3 to 63.1.

**Found by:** a tester of [the fix for narrow weeks](narrow-week-spoils-a-small-column.md), which caused it.

**The cause.** That fix took a column that the parent had neither scaled nor limited to be of the usual size. But the parent may
have had too few values of it, one value, or sentinels, or a recipe that scaled nothing up. The child then saw a narrow week,
unless the column's own effect was clear, which among many columns it is not. Its catalogue passed the mistake on.

**The fix.** `Inheritance::is_newly_tiny` finds such columns that are tiny in the child's rows, and are not muted. They go by
those rows alone if the parent's sample had under about 32 values of them, if its recipe was before 5, or if there are over four.

**The tests.** `tiny_columns_that_the_parent_hardly_saw_are_learnt` and the two after it in `known_truth.rs`.

**The measurements.** These are top-1s with 10 classes, 100 columns and a child of 4,000 rows.

| The columns | Before | After | A child by e5a49b2c |
|---|---|---|---|
| 40 tiny ones, in 0.5% of the parent's rows | 39.9 | 60.7 | 60.7 |
| … 4 of them | 58.9 | 60.6 | 60.7 |
| 40 that had sentinels in the parent's rows | 56.0 | 61.8 | 62.0 |
| 40 that were constant in them | 48.4 | 60.6 | 60.6 |
| … 4 of them | 58.7 | 58.7 | 60.5 |
| 4 of size 0.02, with a parent by 6c4962e | 58.9 | 60.6 | 60.5 |
| 40 ordinary ones in a narrow week | 61.5 | 61.5 | 58.7 |

No fingerprint changed in 352 of the random cases by which the first fix was measured. Text has no such columns.

**The cost.** A narrow week that is too small to show that its columns are noise loses the first fix in those three cases. With a
parent by 6c4962e and 300 rows, the top-1 went from 56.6 to 34.0, where e5a49b2c had 13.5.

**The attempts.** While muted columns counted too, a narrow week of 4,000 rows after a parent by 6c4962e fell from 61.3 to 51.2.

**What is left.** Up to four columns that the parent saw often, but constant or with sentinels, are still taken for narrow ones:
`few-new-tiny-columns-are-learnt-slowly`. The catalogues do not tell them apart. To go by the child's rows for them too would
cost what the parent by 6c4962e shows above, which is far more. The parent's weights might tell, but the schedule is made without them.
