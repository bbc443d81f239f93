# The learner's engine

[recipe.md](recipe.md) says how the default settings were chosen. This entry is about the engine that
runs them: how blocks are held, how rows are chosen, and what that costs.

## The problem

Up to 655cc66 an epoch cost rows × classes, and a class block was a dense array. On `many` an epoch took
about 150 s on 8 cores. Nearly all of that work found that a block had nothing to do with a row.

## The result

Whole `train` commands on 8 threads, on otherwise idle virtual machines with AMD EPYC processors. The new
figures are from cbc9f23, and the `--exact` ones from 5310c49. Each quality cell has top-1, macro recall and
log-loss on the test rows. Sizes leave out the normalizers.

| Data | 655cc66, seconds | New, seconds | Default recipe | `--exact` | MB, old and new |
|---|---|---|---|---|---|
| `many` | about 1,550 (see below) | 38.1, 41.2, 42.0 | 88.7, 73.5, 0.870 | not run | not saved, 157 |
| `small` | 87.2, 84.2, 60.9 | 9.8, 7.6, 6.9 | 95.5, 94.9, 0.438 | 94.1, 93.5, 0.455 | 1,552, 40 |
| `places` | 23.5, 23.7, 24.4 | 1.72, 2.04, 1.79 | 46.4, 45.4, 4.21 | 43.4, 41.1, 4.79 | 2,933, 21 |
| `wordnet` | 1.09, 0.98, 1.01 | 0.55, 0.50, 0.48 | 54.7, 51.8, 2.34 | 52.9, 47.0, 2.58 | 233, 4.2 |
| `catalogue` | 17.2, 15.7, 13.6 | 3.25, 3.23, 3.17 | 77.1, 64.2, 1.03 | 73.4, 54.4, 1.38 | 1,015, 17 |
| `short-rows` | 41.3 | 8.8 | 72.8, 65.1, 1.50 | 71.9, 61.7, 1.54 | 4,451, 49 |
| `many-classes` | 51.5 | 13.8 | 50.9, 46.4, 3.40 | 49.4, 44.0, 3.43 | 2,053, 28 |
| `long-rows` | 18.1 | 1.8 | 81.9, 63.2, 1.01 | 74.8, 47.8, 1.70 | 2,818, 18 |
| `three-rows` | 4.6, 4.0, 4.0 | 0.46, 0.56, 0.49 | 30.9, 30.9, 6.08 | 29.8, 29.8, 6.50 | 640, 9.5 |
| `lopsided` | 0.75, 0.67, 0.62 | 0.47, 0.43, 0.46 | 65.6, 46.9, 1.63 | 63.5, 28.6, 1.70 | 102, 2.1 |
| `next-word` | 10.8 | 2.6 | 15.6, 5.6, 6.07 | 15.6, 5.4, 6.15 | 1,762, 11 |
| `overfit` | 1.18, 1.14, 1.21 | 0.68, 0.73, 0.76 | 95.5, 95.1, 0.397 | 94.4, 94.2, 0.423 | 87, 2.9 |
| `uneven` | 0.93, 0.75, 0.78 | 0.72, 0.60, 0.57 | 60.6, 52.5, 1.92 | 56.7, 45.0, 2.13 | 89, 3.5 |
| `dense` | 2.32, 2.71, 2.63 | **2.85, 3.32, 2.93** | 24.3, 16.3, 4.41 | 24.3, 15.8, 4.40 | 1.4, 0.9 |
| `gaussian` | 2.10, 1.80, 1.98 | **2.15, 1.85, 2.07** | 80.1, 68.2, 0.741 | 78.4, 62.9, 0.820 | 0.6, 0.4 |
| `digits` | 0.03, 0.04, 0.05 | 0.03, 0.04, 0.05 | 95.3, **95.3**, 0.141 | 95.6, 95.5, 0.168 | |

We stopped 655cc66 on `many` after five of its ten epochs, on each of three machines. Those epochs took 133 to
173 s each, and the runs had lasted over 840 s. So the measured gain is more than 20 times, and ten such epochs would
make it about 38. Where both builds have three runs they took turns, except on `small` and `catalogue`, where the
old runs were on the same machine some minutes earlier.

These targets are missed:

- **80,000 classes take 3.2 to 3.5 times as long as 8,000** (10.8, 12.7 and 13.2 s) on the same number of rows, against a
  target of 3. The cause is the hints. Every tile looks up about 800 strong features, each of which costs two cache
  misses, and `many` has 240,000 tiles in an epoch.
- **Dense data is up to 1.2 times slower than before.** It is not screened, and the new loop has a higher fixed cost
  for each row. See "Scoring every row" below.
- On `digits`, macro recall is 0.2 points under `--exact`'s, which is two of 898 rows.
- On `overfit`, two epochs still give 0.3 points more than ten.

## One form of a block, and a table to train it in

A class block is one immutable string of bytes in memory, on the wire, on disk and in the hash. A thread opens it into a
table with one cache line for each feature, and closes it again. We did not build arithmetic that works on the bytes themselves,
because an update can lengthen a row. Opening and closing take about 10% of the processor's time on one machine,
and 18% on a cluster, where they happen at every slice. We tried writing and reading short rows without branches, and measured no gain: both
forms took 30 to 50 ns a row each way on a busy machine. A block in mid-lap now has a form of its own: see [stage-cost.md](stage-cost.md).

Weights are 16-bit integers times one unit for the block. The L2 penalty shrinks the unit, and all weights are halved when
the unit gets too small or a weight too large. The last version kept floats, and used integers only as a faster copy. Having
one type removed that second form and its conversions.

All lanes of a feature share one rounding draw, so neighbours that got the same update keep equal weights, and the
encoding stores such a run once. In mid-lap the blocks of `many` have 140 to 210 MB in all, against 150 MB at the end.

There is no survey of each block's features. A block gains a feature when a row of its own classes updates it. That gave the
same accuracy as a survey, and saves a pass over the data. Admission needs a bound all the same, so the layout sets one for each
block, and training enforces it by dropping the smallest weights.

## Choosing rows

| Choice | Why |
|---|---|
| A list in the inverted index holds row numbers only, with one typical value for the list and one for each row | Two bytes a non-zero, not six |
| 32 consecutive rows share one draw | Choosing is one vector comparison, and needs no table lookup for each row |
| The threshold moves until hints cost 0.7 of what scoring costs | A fixed threshold was brittle. The costs are counts, so no clock reaches the bits |
| Buckets that are out of order are pooled (642e3c1) | Before, one unlucky bucket raised all the later ones. On `places`, 9.9 other blocks are scored for a row, not 11.1 |
| Large terms count for more than their size (ae47a23) | See the table below |

We first guessed that a lower threshold always gives better hints. It does not. On 600,000 rows of `synth` in 12,000 classes,
a least threshold of 1 in place of 0.4 scored 3.5 blocks for a row in place of 4.7, and gained 0.2 points. Small terms come from different
classes and only add noise. But `places` needs them, so we kept them and gave them less weight. One run each:

| A term `t` counts as | `places`: top-1, other blocks scored | 12,000 classes: the same |
|---|---|---|
| `t` | 45.98, 9.9 | 89.16, 4.7 |
| `1.5·t²/(t+1)` | 45.80, 9.0 | 89.24, 4.7 |
| `2.2·t²/(t+1)` | 46.25, 10.7 | 89.31, 4.5 |
| `3.5·t²/(t+1)` | 46.47, 22.5 | 89.44, 3.6 |

We chose 2.5. Scoring more rows early in the job, or late, lost 0.3 points on one of the two data sets either way.
On `many`, a hint share of 0.25 halved the lookups, but top-1 on a sample of the test rows was about 0.5 points lower, so we did not use it.

## Waiting for memory

| Change | Effect |
|---|---|
| One buffer for an example block and its index, so that huge pages can back it (6989207) | `many`: 447 to 262 processor seconds. Both runs were on a busy machine, the first on a busier one |
| A bitmap in front of the table of slots, above 131,072 features, and prefetching further ahead (6ec2432) | `short-rows`, three epochs: 24.9 to 18.8 processor seconds |
| The largest and smallest weight of a row by explicit instructions (494dab7) | The compiler's loop had taken 15% of the time on `places` |

## Scoring every row

The exact recipe and dense data use the same loop without the screening. At first that was far slower than 655cc66.
These are processor seconds for two epochs of 500,000 rows in 8,000 classes:

| Version | Seconds |
|---|---|
| Products summed in integers, two features to an instruction (c82317f), with features looked up as usual | 40.6, beside another job |
| A row of weights for every feature, so that nothing is looked up (3527bc3) | 33.7 beside that job, and 32.7 alone |
| Weights prefetched 128 non-zeros ahead (6ec2432) | 27.7 |

An epoch of `small` with `--exact` went from 24 s to 12.5 and 13.7 s. On the same machine 655cc66's took 12.5 to 15.2 s in one run,
and about 10 s in its fastest. Summing in integers needs values of at most 12 bits, so training rounds each value to a 2,047th of its row's largest.

## The temperature

The temperature needs sums over all class blocks, but a lap may depend on nothing except its own block, the data and the
normalizers. We could have sent the sums through the leader, which would have touched the records, the audit and every
reader of a model. Instead a held-out row's normalizer carries its loss and entropy in place of `ln R`. Every lap meets every
normalizer, so all blocks reach the same temperature by themselves. The price is that it is fitted one epoch late.

It is not always right. On an eighth of `full` the test log-loss was 0.51, against 0.35 on `full` itself at the same top-1.
[calibration.md](calibration.md) has the cause.

## Few classes

The margin was tuned on hundreds of classes or more. On six random halves each of iris, wine, digits and breast cancer, it lost up to 1.3 points
against `--exact`, and raised the log-loss by up to 58%. With the margin's 7 lowered to 3, top-1 was equal or higher on all four, and the
log-loss was 16% higher on wine and 3% on breast cancer, and lower on the other two. So the margin is now multiplied by `ln(classes) / ln 300`, up to 1 (bc0a164).
We did not repeat these runs with that formula.

## Warm starts

With a parent trained on 80% of WordNet, a warm start reached 53.2, 53.7 and 54.0% in 1, 3 and 10 epochs. A cold start reached 49.2, 53.9 and 54.6%.
We tried multiplying the parent's scores by 0.7 or 0.5 first. On four data sets that moved top-1 by −1.4 to +0.4 points, and mostly raised the log-loss, so we left it out.

## What we removed

`lap_queue.rs` let the last laps of an epoch take turns, because equal laps left cores idle at the end. Laps now differ a hundredfold, and
the longest start first. 655cc66 is the last commit with it, with the dense block and its in-place packing, and with the examples `gather_bench` and `update_rules`.
