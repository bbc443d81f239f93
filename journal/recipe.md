# The default recipe

The defaults must suit data that we have never seen. So we tried each change on the data sets of `benches/learner`, and kept
those that helped, or cost little, on nearly all of them.

The figures come from a C++ prototype of the learner, which is not in the repository, and not from the product. Each is one run.
Another seed moves top-1 by up to 0.2, and by 0.3 on a third of `long-rows`. The settings were chosen on the same test rows that are reported.
Top-1 uses at most 50,000 test rows, and log-loss at least the first 4,000. "A third" of a data set is a third of its classes.
The machine was busy, so we report counts of work and no times.

## The result

Each cell has top-1, macro recall and log-loss. Plain softmax has C = 30 and a first step of 4. The recipe has its fitted temperature, here from one row in 256.

| Data | Plain softmax | The recipe | Class blocks scored for a row |
|---|---|---|---|
| `wordnet` | 52.8, 46.9, 2.58 | 54.8, 52.0, 2.35 | 7.9 of 76 |
| `places` | 43.5, 41.2, 4.75 | 46.5, 45.7, 4.20 | 10.3 of 494 |
| `catalogue` | 73.4, 54.4, 1.40 | 77.4, 65.1, 1.05 | 2.8 of 125 |
| `short-rows` | 71.9, 61.5, 1.54 | 72.8, 64.8, 1.48 | 5.3 of 89 |
| `many-classes`, a quarter | 60.8, 54.6, 2.57 | 62.9, 58.2, 2.50 | 15.6 of 239 |
| `long-rows` | 74.8, 47.6, 1.70 | 81.3, 62.3, 1.02 | 4.4 of 69 |
| `three-rows` | 29.9, 29.9, 6.49 | 30.6, 30.6, 6.09 | 9.5 of 400 |
| `lopsided` | 63.5, 29.1, 1.70 | 65.4, 46.6, 1.64 | 4.6 of 37 |
| `next-word` | 15.3, 5.4, 6.23 | 15.4, 5.7, 6.13 | 12.1 of 305 |
| `dense` | 23.9, 15.7, 4.41 | 23.8, 16.0, 4.44 | all |
| `gaussian` | 78.5, 63.6, 0.82 | 79.9, 67.7, 0.75 | all |
| `digits` | 94.5, 94.5, 0.176 | 94.3, 94.3, 0.157 at its best temperature | all |
| `overfit` | 94.5, 94.4, 0.42 | 95.5, 95.2, 0.40 | 1.5 of 16 |
| `uneven` | 57.0, 44.9, 2.11 | 60.9, 52.5, 1.90 | 3.6 of 16 |
| `uneven-scaled` | 57.5, 47.8, 2.00 | 62.0, 56.4, 1.77 | 3.3 of 16 |

Two problems are not fully mended. `uneven` is now far above what plain softmax reaches on scaled rows, but scaling the rows still gains 1.1 points.
On `overfit`, ten epochs now give 95.5, but two give 95.7 and twenty give 95.4.

## Each part alone

Each row adds one part to the first row. Cells have top-1, and log-loss at the best temperature.

| | `wordnet` | `places` | `catalogue`, a third | `short-rows`, a quarter | `long-rows`, a third | `overfit` | `places`: blocks scored, weights |
|---|---|---|---|---|---|---|---|
| Screening and sparse blocks only | 53.08, 2.42 | 43.43, 4.57 | 73.87, 1.16 | 79.95, 0.99 | 81.51, 0.95 | 94.43, 0.40 | 9.2, 50.5M |
| A margin of 4 | 53.80, 2.40 | 44.54, 4.50 | 75.26, 1.20 | 80.81, 0.96 | 84.35, 0.80 | 94.77, 0.43 | 14.9, 50.5M |
| A margin by class size | 54.24, 2.39 | 44.15, 4.50 | 76.00, 1.12 | 80.92, 0.96 | 87.79, 0.66 | 94.63, 0.40 | 19.0, 50.5M |
| Shared updates | 53.50, 2.33 | 44.61, 4.21 | 74.14, 1.11 | 79.96, 0.98 | 81.87, 0.93 | 94.44, 0.40 | 8.4, 50.5M |
| Dropping | 53.14, 2.41 | 43.18, 4.58 | 73.99, 1.16 | 79.90, 0.99 | 81.35, 0.95 | 94.52, 0.40 | 9.2, 2.4M |
| The step by rows per class | 53.03, 2.41 | 43.37, 4.58 | 74.53, 1.12 | 79.69, 0.99 | 81.51, 0.95 | 94.54, 0.39 | 9.0, 50.5M |

## Each part taken away

Each row changes one thing in the first row.

| | `wordnet` | `places` | `catalogue`, a third | `short-rows`, a quarter | `long-rows`, a third | `overfit` | `places`: blocks scored, weights |
|---|---|---|---|---|---|---|---|
| **The whole recipe** | 54.78, 2.32 | 46.50, 4.18 | 77.65, 0.96 | 80.91, 0.94 | 87.63, 0.64 | 95.50, 0.37 | 10.3, 10.1M |
| No margin | 53.76, 2.33 | 44.35, 4.28 | 75.99, 0.99 | 79.99, 0.99 | 82.93, 0.84 | 94.92, 0.37 | 4.1, 8.4M |
| A margin of 4 for every class | 54.44, 2.33 | 45.60, 4.24 | 76.98, 1.02 | 80.83, 0.96 | 86.12, 0.71 | 95.48, 0.39 | 7.1, 9.3M |
| No shared updates | 54.44, 2.39 | 44.78, 4.48 | 77.23, 1.01 | 80.86, 0.96 | 85.80, 0.78 | 95.54, 0.38 | 11.1, 2.6M |
| A first step of 4 | 54.15, 2.37 | 46.42, 4.17 | 77.40, 1.00 | 80.69, 0.97 | 87.79, 0.65 | 95.35, 0.37 | 10.2, 8.4M |
| C = 20 | 55.00, 2.32 | 46.21, 4.15 | 77.64, 0.96 | 80.83, 0.95 | 86.76, 0.70 | 95.59, 0.37 | 10.3, 9.2M |
| No penalty on common features | 54.74, 2.32 | 46.49, 4.18 | 77.10, 1.02 | 80.99, 0.95 | 87.92, 0.64 | 95.10, 0.39 | 10.3, 10.1M |
| No dropping | 54.80, 2.32 | 46.47, 4.15 | 77.52, 0.97 | 81.03, 0.94 | 88.02, 0.64 | 95.42, 0.37 | 10.4, 44.6M |
| No gate | 54.78, 2.32 | 46.55, 4.18 | 77.57, 0.97 | 81.01, 0.94 | 87.86, 0.63 | 95.43, 0.37 | 10.5, 10.8M |
| Every feature admitted | 54.80, 2.32 | 46.47, 4.18 | 77.64, 0.97 | 81.00, 0.94 | 87.86, 0.64 | 95.47, 0.37 | 10.3, 10.2M |
| No gate, and weights as floats | 54.97, 2.31 | 46.50, 4.18 | 77.60, 0.97 | 80.98, 0.94 | 88.08, 0.64 | 95.49, 0.37 | 10.5, 10.4M |
| Rows certain to be scored from a mass of 0.1, not 0.2 | 54.92, 2.33 | 46.41, 4.19 | 77.63, 0.97 | 81.01, 0.94 | 87.67, 0.65 | 95.48, 0.37 | 18.1, 9.4M |
| One row in 128 held out | 54.80, 2.33 | 46.30, 4.20 | 77.57, 0.97 | 81.03, 0.95 | 88.02, 0.65 | 95.53, 0.37 | 10.4, 9.9M |
| Features fixed by a survey beforehand | 54.91, 2.32 | 46.51, 4.18 | 77.62, 0.97 | 81.06, 0.94 | 87.86, 0.64 | 95.53, 0.37 | 10.3, 10.3M |

## Small class blocks

A class block crosses the network in the middle of its lap, when it is far larger than at the end. Most of the extra weights are one or two units of rounding.
The *gate* keeps a weight at zero unless one row changes it by 0.06. *Admission* lets a row add a missing feature to its block only with a probability, which is
low when both the feature and the row's class are common. The data here is `synth` with 800,000 rows, 3M features, 256 classes and 60 non-zeros a row.
Features were counted as 500 times as frequent as they are, as they would be in `full`. We did not run `full` itself.

| Mean over the blocks | Rows of weights in mid-lap | Weights in mid-lap | Rows at the end | Weights at the end | Top-1 |
|---|---|---|---|---|---|
| Floats, dropped at the end of a lap | 369,000 | 11,394,000 | 62,000 | 128,000 | 96.54 |
| Multiples of 1/32, and the gate | 126,000 | 302,000 | 68,000 | 123,000 | 96.50 |
| Admission too | 16,000 | 81,000 | 11,000 | 44,000 | 96.53 |

On real text the gate cuts the weights in mid-lap 1.6 to 5.6 times, and admission changes little. Rounding to 1/32, 1/16 and 1/8 costs about 0.05, 0.1 and 0.3 points.
Sampling own rows' updates under 0.1 costs nothing. Dropping four times in each lap costs up to 0.5 points and saves less than the gate.

## The temperature

[calibration.md](calibration.md) has what replaced this fit.

The best multiplier of the scores runs from 0.6 (`three-rows`) to 1.4 (`long-rows`). The slope of the held-out log-loss `L` in that multiplier is `L − H`, where `H` is the
mean entropy of the predictions. Both are sums over class blocks, so a block can keep them in its header. The table shows how far each method's log-loss is above
that of the best multiplier, over 16 data sets.

| Method | Mean | Worst |
|---|---|---|
| A constant | 5.1% | 37% |
| The best formula in statistics of the training rows | 3.5% | 22% |
| The best formula in the true score and `ln R` of held-out rows | 2.1% | 14% |
| **√(H / L) on held-out rows** | 0.4% | 2.4% |

The exponent ½ was chosen on those data sets. With the final recipe and one row in 256, the worst case was about 6%, on `overfit`.

## Other numbers of epochs

The first step is multiplied by 10 / epochs, and at most by 4. With 3 epochs that raises `wordnet` from 51.1 to 54.0 and `places` from 40.4 to 45.1.
A longer job also scales down the rounding unit, the gate and the dropping threshold. Twenty epochs then give 55.0 and 46.7.

## Split laps

On a million real lines of code, parts of 100,000, 50,000, 25,000 and 10,000 own rows lost 0.03, 0.09, 0.07 and 0.28 points. `catalogue` and `lopsided` lost nothing.

## What failed

| Idea | Gain | Loss |
|---|---|---|
| Smaller steps for large classes | `lopsided` about 1 | `short-rows` 0.9 to 3.8 |
| A first step of 1 for large data | `overfit` 0.5 | `short-rows` 0.8 |
| Larger steps for rare features | `catalogue` 0.8 | `places` 2.4 |
| Larger steps for common features | `places` 1.0 | `catalogue` 1.2 |
| L1 shrinkage, by a feature's frequency | `catalogue` 0.3, `overfit` 0.4 | Real text 0.2 to 0.5 |
| The penalty on common features, with few rows a class | | `wordnet` 0.5 |
| Shrinking the weights that a row updates, as dropout would | `places` 0.2, `catalogue` 0.3 | `wordnet` 0.4 |
| Admission by a feature's frequency alone | `catalogue` 1.0 | `wordnet` 1.2, `places` 1.3 |
| A step divided by the row's length, or by its square | | `uneven` 0.6, or 2.7 |
| A margin in proportion to the row's length | `uneven` 0.3 | None, but it closes only a third of the gap |
| Five epochs at twice the step | Half the epochs | `places` 0.4, and 1.6 to 2 times the weights |
| Screening dense data | | `dense` 0.6, with 70 of 76 blocks still scored |
| Hints from the smallest weight for negative values | | `gaussian` still scored 31 of 32 blocks |

## Long rows

On a real set with about 110 non-zeros a row and a median of 6 rows a class, ef6f374 was 1.7 points behind the first prototype, which had a step of 4 and a margin of 4 throughout.
We made five sets of that shape, with 86 to 96 non-zeros a row and a median of 6 or 7 rows a class. Four come from Linux's source, and the prototype was behind on all three that we tried it on.
The fifth showed the same 1.7 points: 281,598 poems of the Tang and Song dynasties by 4,039 authors, from the npm package `chinese-poetry`, as characters and pairs of them. From here on the figures are the product's.

| Poems, at a04efa2 | Top-1 |
|---|---|
| The recipe | 35.2 |
| The prototype | 36.9 |
| Twice the step | 36.3 |
| No gate | 36.2 |
| No penalty on common features, no dropping, or every feature admitted | 35.7 each |
| All four of those together | 36.9 |
| 1.4 times the margin | 35.6 |
| `C` = 20, or the prototype's margin | 34.8, 34.7 |

So no one part was at fault. The mean class has 70 rows, for which the recipe takes its smallest step, shrinks the margin and begins to penalise common features. That suits
70 short rows, but 70 poems have shown few of the pairs that their author will use. And with small values and a small step, most changes fell under the gate.

The one new rule is that **a sparse row with more than 24 non-zeros counts as 24 / non-zeros of a row**, wherever the step, the margin or that penalty depends on a class's rows (1b2846f).

| Top-1 | Before | With the rule | The prototype |
|---|---|---|---|
| Poems | 35.6 | 37.4 | 36.9 |
| Comments without spaces → their folder | 61.2 | 61.6 | 60.3 |
| `long-rows` | 81.7 | 81.9 | |
| Comments → their author (not used in tuning) | 78.8 | 79.5 | 76.5 |
| The same with smaller classes (not used in tuning) | 78.1 | 79.0 | |
| The commonest words of code → its author (not used in tuning) | 81.7 | 82.6 | 81.2 |

Runs of characters do not count: counting them cost WordNet 0.6, and moved six other sets by about 0.3 at most. Dense rows are left alone, because `gaussian` lost 1.0.
Weakening the gate would gain a little more on the poems, but it is what keeps class blocks small on the network.

## What each rule is worth at 1b2846f

Each row takes one rule away. Cells have top-1 and log-loss, from one run. The topics are 20,000 rows of WordNet in 41 classes, and the paragraphs are 10,000 from Linux's documents in 77.

| | `wordnet` | `places` | `catalogue` | No spaces | Poems | Topics | Paragraphs | `digits` |
|---|---|---|---|---|---|---|---|---|
| **The whole recipe** | 54.70, 2.240 | 46.22, 4.124 | 76.91, 0.983 | 61.63, 2.184 | 37.43, 3.790 | 72.02, 1.053 | 63.51, 1.402 | 95.32, 0.160 |
| Another seed | 54.80, 2.245 | 46.31, 4.116 | 76.94, 0.982 | 61.64, 2.177 | 37.44, 3.795 | 71.96, 1.055 | 63.44, 1.399 | 95.55, 0.159 |
| No margin | 53.47, 2.297 | 43.93, 4.279 | 75.00, 1.069 | 59.19, 2.258 | 33.85, 3.979 | 71.27, 1.080 | 59.90, 1.546 | 95.43, 0.218 |
| One margin for all classes, of about 4 | 54.44, 2.260 | 45.30, 4.188 | 76.16, 1.032 | 60.26, 2.231 | 36.17, 3.846 | 71.53, 1.059 | 62.02, 1.449 | 95.21, 0.170 |
| No larger margin for abundant data | 54.70, 2.242 | 46.22, 4.124 | 76.81, 0.985 | 61.63, 2.184 | 37.43, 3.790 | 71.65, 1.055 | 63.41, 1.405 | 95.32, 0.160 |
| No smaller margin for few classes | 54.70, 2.240 | 46.22, 4.124 | 76.91, 0.983 | 61.63, 2.184 | 37.43, 3.790 | 71.90, 1.057 | 63.81, 1.395 | 94.99, 0.155 |
| No shared updates | 54.15, 2.292 | 44.82, 4.463 | 76.50, 1.011 | 61.71, 2.183 | 37.00, 3.854 | 72.04, 1.056 | 63.27, 1.431 | 95.43, 0.167 |
| No penalty on common features | 54.62, 2.241 | 46.22, 4.124 | 76.48, 1.033 | 61.63, 2.184 | 37.43, 3.790 | 71.69, 1.069 | 63.34, 1.409 | 95.32, 0.160 |
| A first step of 3 | 54.55, 2.256 | 45.55, 4.142 | 76.97, 0.995 | 61.66, 2.175 | 37.27, 3.797 | 71.46, 1.070 | 63.35, 1.395 | 95.32, 0.160 |
| A long row counts as a whole row | 54.70, 2.240 | 46.22, 4.124 | 76.91, 0.983 | 61.21, 2.193 | 35.61, 3.916 | 72.02, 1.053 | 63.28, 1.411 | 95.32, 0.160 |
| No dropping | 54.73, 2.240 | 46.27, 4.084 | 76.84, 0.988 | 61.46, 2.181 | 37.29, 3.783 | 71.71, 1.052 | 63.33, 1.392 | 95.32, 0.160 |
| No gate | 54.67, 2.241 | 46.22, 4.126 | 76.90, 0.985 | 61.62, 2.182 | 37.50, 3.773 | 71.86, 1.054 | 63.54, 1.403 | 95.32, 0.160 |
| Every feature admitted | 54.66, 2.242 | 46.17, 4.123 | 76.90, 0.985 | 61.41, 2.186 | 37.62, 3.774 | 71.89, 1.054 | 63.49, 1.403 | 95.32, 0.160 |
| Own rows' small updates are not sampled | 54.60, 2.240 | 46.19, 4.127 | 76.92, 0.984 | 61.58, 2.183 | 37.33, 3.790 | 72.04, 1.054 | 63.49, 1.401 | 95.21, 0.160 |
| The exact recipe's step for intercepts | 54.54, 2.244 | 46.23, 4.132 | 76.87, 0.985 | 61.62, 2.181 | 37.39, 3.791 | 71.78, 1.054 | 63.32, 1.402 | 95.21, 0.161 |
| No larger step for dense data | 54.70, 2.240 | 46.22, 4.124 | 76.91, 0.983 | 61.63, 2.184 | 37.43, 3.790 | 72.02, 1.053 | 63.51, 1.402 | 94.99, 0.175 |
| Tiny data can count as abundant | 54.70, 2.240 | 46.22, 4.124 | 76.91, 0.983 | 61.63, 2.184 | 37.43, 3.790 | 72.02, 1.053 | 63.51, 1.402 | 94.88, 0.189 |
| No held-out rows, and a fixed calibration | 54.68, 2.309 | 46.31, 4.131 | 76.90, 1.197 | 61.65, 2.231 | 37.47, 4.016 | 71.80, 1.073 | 63.40, 1.452 | 95.32, 0.160 |

Dropping, the gate, admission and the sampling of own rows are there for size and speed, and each costs 0.2 points at most. The weakest rules for accuracy are the
intercepts' own step and the two corrections to the margin. Each is within the noise on most sets and gains about 0.3 on some, so none was removed.

## Long rows, checked on other text

The rule for long rows was tuned on the poems. These four sets played no part in it. A row is 72 words as tf-idf of words and pairs, which gives 92 to 100 non-zeros.
The prototype ran with its own defaults.

| Data | Rows | Classes | Median rows in a class | The prototype | bdad449 |
|---|---|---|---|---|---|
| Debian's change logs → their author | 9,092 | 140 | 4.5 | 87.7 | 88.8 |
| Comments in Rust crates → their folder | 48,054 | 1,255 | 14 | 76.0 | 77.5 |
| Python's docstrings → their folder | 89,468 | 1,581 | 14 | 71.4 | 73.5 |
| Manual pages → the page | 104,045 | 16,367 | 3 | 27.4 | 28.7 |

The rules that were added after 1b2846f, and what each costs when it is taken away, are in [row-weights.md](row-weights.md#a-heavy-row-is-learnt-as-its-copies-would-be),
[update-rule.md](update-rule.md#when-a-block-outgrows-the-normalizer), [calibration.md](calibration.md#more-held-out-rows) and [table-scaling.md](table-scaling.md#the-best-step-again).
