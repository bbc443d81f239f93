# Dense columns are whitened inside the sparse tiles

**The problem.** Only a whole matrix could be whitened, and tests of the whole matrix decided whether it was. A one-hot category beside 16 correlated
readings took top-1 from 90% to 18%, and a table's number columns were never whitened.

**The choice.** Whitening is a change of variables for some features of the sparse part (`algorithm/src/whitening`). Each column is judged by itself:
half of the rows must have it, it must have more than two values, and the other dense columns must explain a quarter of its variance within classes.
A finished block has the user's weights again, so models, scoring and warm starts know nothing of it. A compact file keeps 16 bits for those features.

Two designs were rejected unbuilt. A blended part of its own cannot learn a price that matters only beside its currency. One matrix of all features
does not hold beside a text.

One run each, on drawn data. Cells have top-1.

| | Release 0.9.0 | Whitened | Whitened, and as a vector column |
|---|---|---|---|
| 16 readings with a level, alone | 88.0 | 87.8 | |
| Beside 14 columns of noise | 8.3 | 87.2 | |
| Beside a one-hot category of 200 values | 4.2 | 83.9 | |
| The readings as number columns | 25.5 | 86.8 | |
| 30 number columns with three factors, 300 classes | 65.0 | 89.7 | 90.9 |
| Beside a text | 54.0 | 93.9 | 94.0 |
| 600 readings with a log-normal level | 42.2 | 90.5 | |
| 128 such readings | 95.0 | 93.2 | |
| 64 readings, with 300 sentinels in 10,000 rows | 7.8 | 86.7 | |
| 16 readings, with 170 sentinels | 89.8 | 89.3 | |

Rows with log-normal factors of spread 2 gain 21 points, but their log-loss rises from 1.88 to 2.41.

**Their length.** Ingest scales large columns to half of the rest of the row, and a table's columns by what each says alone. Both starve columns that
speak only together. So the whitened ones are raised by what whitening reveals. That took 500 classes beside an unrelated category from 57.6 to 74.3,
against 76.3 without the category.

**What failed.**

| Trial | Result |
|---|---|
| Raising them beside any sparse features | The Ames houses fell from 80.2 to 75.4. Now only sparse features that provably say nothing are outweighed |
| Raising them by all that they say | An embedding of a table's text outweighed the text, and cost 4 points. What the columns say one by one is now taken off |
| Keeping the columns' variance, and not their length | The step was too small for uncentred columns: 7.6 against 52.2, with 600 sentinels |
| Weighting an outlier by the inverse of its square, for four rounds | 52.2 there. Squaring that weight, for six rounds, gave 90.0 |
| Letting the step fall for rows that are long only by a sentinel | 87.0 in place of 89.3, with 170 sentinels |
| A fifth of the ridge | Within half a point either way |

**What went.** The measurement of collinearity and its four constants, the bound on a collinear column's spread, and the second fit of a matrix's
whitener without outliers: four rules and six constants. The fit brings 15 constants of its own. A wide matrix of even rows is still trained as a vector,
because that is faster. The data that earlier releases stored keeps its figure for collinearity, since it has no whitening.

The loss on 128 readings was measured again in recipe 12. In twelve drawn sets with a log-normal level, eight are 0.6 to 4.1 points behind 0.9.0, and three are 1.7 to 88 ahead. Probably that release
trained them as a vector. A trial cannot choose between the two learners, because ingest orders the classes for only one of them.

## Their share beside sparse features

Uncorrelated dense columns were still sized without regard to what they say, and a one-hot category starved them. That also happened to small ones, to a few of
ordinary size, and beside a category that says something. A rule had failed twice, so recipe 12 has a [trial](trials.md). It raises the whitened columns, and those that
every row has, by 3, 9 and 27, for as long as each step gains two standard errors on held-out rows. Cells have top-1, from one run.

| Drawn columns beside 200 categories | The columns alone | 0.10.0 | Now |
|---|---|---|---|
| 16 of spread 100, in 500 classes of 20 rows | 89.0 | 72.0 | 88.3 |
| Of spread 0.05 | 89.0 | 53.9 | 88.5 |
| Of spread 100, and the category says something | | 82.1 | 93.3 |
| 4 of spread 1 | 33.3 | 10.5 | 32.4 |
| 16 of spread 100, in 30 classes of 100 rows | 63.0 | 56.0 | 62.6 |

On 44 real tables as matrices of raw numbers and one-hot categories, over three seeds, the mean top-1 rose by 0.29 points, and there was no miss. `ames` went from
79.6 / .634 to 83.9 / .502, which mends its loss in recipe 11, and `lending_club` from 26.8 to 37.0. `breast` fell by 2.8 ± 5.6. On 103 other such matrices the mean rose by 0.6, and one was worse: the log-loss of `email_test` went from .70 to .81. The median such job takes 1.9 times
the processor time, and the worst 3.4 times, or 0.7 seconds.

**Not done.** The trial needs all the data, so it stops at 65,536 rows, a million non-zeros, or 2²⁸ products of a non-zero and a class. Larger jobs take no longer, and keep ingest's sizes.

## Recipe 13: larger data, and a lower share

**Larger data.** The trial now runs on a sample, if that has eight rows for each class. It had needed all the data only to know that no row lacks a column, and a rare one that does is filled in anyway.
Such a sample may take 12 MiB, so data with over 4,096 classes, or with long rows and many classes, still has no trial. Cells have top-1 on 16 drawn columns of spread 100 beside 200 categories, from one run, before that limit.

| Classes, rows, how often the category follows the label | 0.11.0 | With the trial |
|---|---|---|
| 1,500, 70,000, never | 27.2 | 41.3 |
| 1,500, 70,000, half | 58.5 | 65.5 |
| 300, 150,000, never | 62.1 | 66.2 |
| 300, 150,000, half | 77.4 | 80.3 |
| 300, 150,000, 95%, with weak columns | 81.9 | 82.1 |

**The 128 readings.** Our guess was wrong: as a vector column they are up to 20 points worse still. The step is too large for them, and `--step 0.5` won back all that was lost. So if no higher factor wins, the trial lowers
the whitened columns to a half and a quarter. Cells have top-1 and the log-loss, from one run on 128 drawn readings with a log-normal level.

| Classes, rows, the level's spread | 0.9.0 | 0.11.0 | Now |
|---|---|---|---|
| 100, 5,000, 0.5 | 78.1, .84 | 87.5, .43 | 90.1, .34 |
| 100, 5,000, 1 | 89.8, .35 | 86.9, .46 | 89.1, .36 |
| 100, 5,000, 2 | 86.9, 1.07 | 87.8, .48 | 89.6, .40 |
| 30, 10,000, 0.5 | 97.6, .07 | 96.7, .10 | 97.5, .08 |
| 30, 10,000, 1 | 97.5, .08 | 96.8, .10 | 97.5, .07 |
| 30, 10,000, 0.5, as a factor | 97.8, .09 | 96.8, .12 | 97.1, .11 |

## Recipe 14: a few classes of many

Data with too many classes for a sample now has the same trial on up to 32 rows each of 300 classes. They are gathered from many example blocks, one at a time. A spread of 1 for all large columns did as well on drawn data
and costs nothing, but it is a guess. Cells have top-1, the log-loss and the processor seconds, from one run on 16 drawn columns of spread 100. The new build had its assertions on.

| Classes, and what stands beside the columns | 0.12.0 | Now |
|---|---|---|
| 4,200, a useless category | 29.0, 3.18, 4.0 | 53.1, 2.01, 8.1 |
| 8,000, a useful one | 60.4, 1.80, 9.2 | 66.8, 1.43, 13.3 |
| 5,000, a category beside weak columns | 14.9, 4.05, 2.8 | 14.9, 4.05, 5.1 |
| 5,000, words beside useless columns | 50.5, 2.57, 2.5 | 50.5, 2.57, 4.3 |
| 5,000, words beside useful ones | 79.6, 0.93, 2.2 | 79.6, 0.93, 3.9 |

With the columns scaled by hand, the second reached 74.0. There is still no trial if the first 2²⁸ values have under eight rows of the mean class, and the data has more.
