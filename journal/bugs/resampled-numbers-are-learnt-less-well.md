# resampled-numbers-are-learnt-less-well

**How it showed.** 3,000 rows of 20 number columns gave a top-1 of 37%, and of 24% once they were oversampled to 18,000.

**Found by:** a tester of oversampled data.

**The cause.** A table's columns are judged by how alike two sampled rows of one class are. A row and its own copy counted as such a pair. So the label
seemed to explain the finest detail of every column, which got 30 bins and not 5. Exact repetition did the same.

**The fix.** Copies say more than one row only if each got its label by itself, and then equal rows often disagree. If they hardly ever do, the sample counts each row once.

| Top-1, from one run | Distinct rows | Resampled, before and now | Six copies of each, before and now |
|---|---|---|---|
| 20 numbers | 37.3 | 23.5, 36.9 | 24.9, 38.5 |
| 4 numbers | 41.8 | 35.3, 40.4 | 37.1, 42.3 |
| 12 categories | 17.7 | 17.4, 17.2 | 17.7, 17.5 |

**What else we tried.** To choose the number of bins by the distinct rows too gained 0.0 and 0.5 points. To divide the step by six gained about 1, but
[that starves rows which occur once](../repeated-rows.md).

**The test.** The script of this name.

**The cost.** The last line of the table.
