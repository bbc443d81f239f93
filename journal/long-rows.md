# The step for dense rows of two sizes

## The problem

With 45% of the rows 25 times as large as the others, ten epochs of `--exact` ended 10% above scikit-learn's log-loss, and with
rows 300 times as large 43% above it. [Recipe 5](recipe-5.md#long-rows) lets the step fall to the one that suits long rows, but it
started too high. Long rows then spent the first epochs at the cap on a row's step, which is twice the first step of even rows.
That inflated their scores. The normalizers are an epoch old, so an epoch can shrink a score only a little.

## What was tried

Cells have the held-out log-loss of `--exact -C 1`, from one run on 16,000 rows. *Strong* weights are so large that the short
rows say the most about them.

| Rule | 45% are 25 times as large | … 300 times | 100 columns | Strong weights |
|---|---|---|---|---|
| scikit-learn | 1.027 | 0.990 | 1.788 | 0.625 |
| Release 0.3.0 | 1.135 | 1.417 | 2.290 | 0.627 |
| … with a quarter of the step | 1.034 | 1.155 | 2.004 | 0.626 |
| The long rows' step from the start, where the mean row gives updates enough | 1.030 | 0.997 | 1.794 | 0.667 |
| Three times that step | 1.037 | 1.036 | 1.872 | 0.644 |
| Half of the fall's logarithm at the start, and a cap that falls from half its size | 1.038 | 1.025 | 1.816 | 0.625 |
| 0.7 of it, and a cap that starts at a quarter | 1.033 | 1.006 | 1.796 | 0.626 |
| **The same with a cap that starts at a half, for dense data only** | 1.039 | 1.024 | 1.817 | 0.626 |

So long rows follow the schedule of even ones, by way of the cap, while short rows keep a step at which they add little noise.
The intercepts keep their first step, which gained about 0.5% on the rows 300 times as large.

The mean `‖x‖²` first counted all but the longest half percent of the rows. One row in a hundred that was written in other units
then set the step, and top-1 fell from about 60 to 49. So the longest 5% count only as much as the next.

The lower cap at first applied to sparse rows too. On word counts of which one row in ten is 100 times as long, top-1 on long rows
fell from about 65 to 61. Most of such a row's length is in its commonest words, so the others need the whole cap. Sparse rows
therefore keep their schedule.
