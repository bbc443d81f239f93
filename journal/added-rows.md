# Rows that are added to a model

## The problem

A warm start on only a week's new rows dropped 902 of 2,491 classes, and fell from 92.8% to 80.2%, with status 0. The same rows can
also be all the data that is left, so no rule can tell what the user wants. Several rules had tried, and each had a known issue. Now `--new-rows` asks.

## Keeping the parent's classes and features

| Design | Why not, or why |
|---|---|
| The parent's scores as an offset, times a fitted factor | Each row would need a score for every class, and the result is two models. Starting from the weights with a small step gives one |
| Merging the catalogues after ingest | The model would have another shape than its data, which admission, repair and the audit all rely on |
| **The parent's catalogue as one more piece of the input** | It has terms and counts, but no rows. The shards add it up as any other, and the data set then has the model's shape |

Only the last was built. The data takes the parent's bins, scales, bases and columns, since a week is too small to choose them, and its counts are
those of all rows so far. So are the classes' margins and the penalty. Such a model has no sketches of its rows, so a child that replaces them starts cold.

## The step

Each parent had up to 51,000 rows, and lacked a fortieth of the classes. Five weeks of 3% were added. Cells have top-1 on test rows of the old classes, then on the
last week's own rows, and then on the test rows after one *skewed* batch, which has only a tenth of the classes. They are from one run, with three epochs.
The step is a share of twice the usual one, and `s` is the new rows' share of all.

| | `sections` | `maintainers` | Embeddings | Those with text | `magic`, a table |
|---|---|---|---|---|---|
| The parent | 79.3, 76.7 | 75.6, 74.7 | 69.0, 66.0 | 76.7, 74.2 | 85.4, 82.7 |
| A cold start on all rows | 80.0, 98.8 | 77.0, 99.0 | 69.8, 77.8 | 77.1, 96.7 | 85.6, 85.0 |
| 0.1 + `s` | 79.9, 88.5, 66.0 | 75.6, 96.6, 69.7 | 69.0, 67.2, 63.3 | 75.9, 86.2, 61.1 | 83.4, 90.7, 35.8 |
| That, with frozen intercepts | 79.9, 88.6, 73.3 | 75.4, 96.5, 72.5 | 69.0, 67.2, 63.3 | 75.9, 86.2, 63.2 | 83.8, 90.2, 38.1 |
| 0.3 `s`, frozen | 79.4, 79.4, 78.7 | 75.7, 82.8, 75.4 | 68.9, 66.7, 63.8 | 75.5, 75.7, 67.6 | 85.6, 84.0, 71.1 |
| 0.5 `s`, frozen, with the shift | 79.5, 79.7, 79.3 | 75.7, 83.9, 75.5 | 69.0, 66.5, 68.8 | 76.5, 76.7, 75.5 | 85.8, 84.5, 85.3 |
| 0.1 + 0.5 `s`, frozen, with the shift, halved for new classes | 79.8, 87.1, 79.2 | 75.7, 95.5, 75.4 | 69.0, 66.5, 68.5 | 76.6, 84.2, 74.7 | |

A smaller step alone could not make a skewed batch safe. The *shift* does: while it trains, each class's score is raised by the logarithm of how much commoner
the class is in the batch than in all rows. That is the usual correction for sampling by label. We kept the last line for terms, and the one before for tables
with bins, whose weights have each had thousands of rows. New classes get the whole shift, which was safer below.
Twice the step on unseen rows' rare features cost two points on `wordnet-words`. Embeddings learn their new classes less well than a cold start: 2.7% against 10.3%.

## New classes need rivals

Rows of only new classes took the old ones from 79% to 3% without the shift. It was not enough, because nothing shows what a new class is not.
Cells have top-1 on the old classes and on the new, after up to 300 rows of new classes.

| Rows of old classes for each | The parent | 0 | 0.3 | 1 | 3 |
|---|---|---|---|---|---|
| `sections` | 79.3 | 73.6, 83.6 | 76.9, 69.3 | 78.9, 62.9 | 79.2, 57.1 |
| `maintainers` | 75.6 | 26.5, 70.0 | 42.0, 85.0 | 68.7, 65.0 | 74.7, 60.0 |
| Embeddings with text | 76.7 | 46.0, 95.9 | 68.3, 91.1 | 73.8, 76.0 | 75.1, 67.1 |
| `uneven` | 51.7 | 36.6, 62.9 | 39.7, 64.2 | 46.3, 61.6 | 50.1, 59.7 |

So a job with under three is refused, and is told to add a sample of the old rows.

That is not enough on dense tables of few classes, where every row moves every weight. In the referee's trials, 60 rows of a new class with 380 of two old ones took
`penbased` from 95.7 to 78.0 on the old classes, and more rows of one old class took it from 94.6 to 89.9, and `letter` from 83.8 to 79.4. Texts and embeddings lost at most 1.4.
With the solver and whitening, the first case goes from 96.2 to 71.1. Recipe 12 refuses that case, as follows.

## Rows of few classes, among shared features

[`added_rows.py`](../benches/learner/README.md) showed the fault to be wider than that. On 36 real tables, each parent had 60% of the rows and took steps. Cells have the mean and the worst
change of top-1 on the parent's classes, from one run. The smallest tables have only about 60 test rows.

| | Eight random batches | One class | A third of the classes | A new class and two old |
|---|---|---|---|---|
| 0.10.0 | +0.1, -4.3 | -4.6, -34.1 | -7.0, -30.4 | -16.5, -47.5 |
| No larger step for a class that has grown | +0.6, -1.7 | -1.3, -13.8 | -2.0, -14.1 | Refused |
| And the step times the share `p` of the parent's rows whose classes are present | +0.5, -1.7 | -0.2, -5.4 | -0.7, -6.1 | Refused |
| Times `p²`, and a shift of 0.001 extra rows in place of 0.1 | +0.3, -5.2 | -0.2, -5.4 | -0.2, -3.3 | Refused |
| **Times `p²`, as it is now** | +0.5, -1.7 | -0.1, -5.4 | -0.0, -3.4 | Refused |
| The numbers as one vector, in 0.10.0 | +0.1, -10.3 | -2.7, -12.8 | -4.4, -17.1 | -7.4, -42.3 |
| And now | +0.2, -8.6 | -0.0, -0.4 | -0.1, -1.2 | Refused |

The chief cause was a rule for merged classes, which gave a class that had grown by a fifth much of a cold start's step. Data of only terms keeps it.
A batch of one class now teaches such a model next to nothing, which is all that it can show. A new class is refused if the classes that the rows lack, beyond luck,
have over 2% of the parent's rows. With many classes that share is scaled down, since a new class reaches only some of them. A new class with rows of all
the old ones still costs those 2.3 points on average, and 17 at worst. We did not measure how much of that a cold start pays too.

**Still open.** On 57 other tables, skewed batches took the mean top-1 from 62.0 to 61.8, where 0.10.0 had 57.3. But an even batch of half the parent's rows takes `SaratogaHouses` from 85 to 79, and `ebmt4` from 66 to 62,
as it did before. That holds for three seeds, and a step of zero keeps the parent's figures. The cause is not known.

**A solved parent is refused.** Sixty rows took `gapminder` from 64.5 to 58.0, and with a step of zero its log-loss still rose from 1.36 to 1.44. Doing better needs the curvature of the parent's loss,
and such a table is solved again in seconds. Its [biases for missing cells](missing-cells.md) could not be inherited either.

## Another encoder

If the rows replace the parent's, another encoder changes every row's hash, so the job starts cold by the rule for lost rows. Otherwise up to 512 rows are paired, and the
parent's weights say which row of a pair has which label. If half of those scores does worse than none by three standard errors, the parent is dropped, or
added rows are refused. Twenty rows are too few to show that.

## Proof that no row was lost

The sample proves it if it has all the parent's rows. The sketch does if no group has gained 64 rows, and no class was renamed. Any other job used to keep its parent, and now starts cold.

## What went

Six rules went: the comparison of the classes' means, the sketch of an old parent's weights, the doubt about such a parent, and three for a parent with twice the rows.
Four constants went with them, and ten came. The guess for a job of at least half the rows that gives no answer is as it was.

## Recipe 13: a table forgot its earlier rows

The cause of the losses on even batches was the step. A table has few weights, and each has had many rows. Such a weight reaches the batch's own optimum, however small the batch's share of all the rows is.
To move it only by that share, the step times the epochs must fall with the rows for each weight. Each of 114 tables had a parent of two thirds of its rows, and then got the rest. There was one run.

| That product is at most | Mean change of top-1 | Worst | Tables that lose over 2 points | Mean change of the log-loss | Worst |
|---|---|---|---|---|---|
| No limit, as in 0.11.0 | -0.10 | -3.3 | 5 | -4.3% | +14.3% |
| 4 | +0.17 | -3.3 | 2 | -5.1% | +6.7% |
| 1.5 | +0.20 | -3.2 | 2 | -4.8% | +6.2% |
| 0.5 | +0.25 | -1.0 | 0 | -3.7% | +7.9% |
| 0.15 | +0.14 | -0.8 | 0 | -1.9% | +3.3% |
| A cold start on all the rows | +1.02 | -2.7 | 1 | -15.3% | +12.3% |

The limit is 0.75. A fixed small step did less well: 0.1 gave +0.11 and -3.1%. The test of skewed batches allows one point again, and not two.
