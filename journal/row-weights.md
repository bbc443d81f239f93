# Sample weights and class weights

## Tiny weights

The default `C` was a constant, and as in scikit-learn it multiplies the sum of the weighted losses. So sample weights that were all
0.001 made the penalty 1,000 times stronger. The default is now divided by the rows' mean weight. A `C` that the user gives keeps scikit-learn's meaning.

## Large weights

A row's step is capped at twice the first step. With `--class-weight balanced`, a class with 0.2% of the rows among five classes has a
weight of 100, which the cap clipped for 98% of the job. We made four data sets with two such classes: Gaussian with 20 dense columns,
and sparse like text, each with 20,000 and 200,000 rows. The table has the balanced test log-loss with `--exact -C 1`, from one run each.
The aim is scikit-learn's figure, not the lowest. `t` is the share of the job that is done.

| | Dense, 20,000 | Dense, 200,000 | Sparse, 20,000 | Sparse, 200,000 |
|---|---|---|---|---|
| scikit-learn | 0.626 | 0.431 | 1.004 | 0.592 |
| ef6f374 | 0.814 | 0.554 | 0.831 | 0.500 |
| Cap the change in the scores, not the step | 0.891 | 0.603 | 0.902 | 0.537 |
| The step divided by `400^t` | 0.764 | 0.468 | 1.018 | 0.602 |
| The step divided by `1 + 399·t` | 0.676 | 0.445 | 0.978 | 0.591 |
| `--step 0.3` | 0.596 | 0.438 | 0.809 | 0.482 |
| The step divided by `1 + (d² − 1)·t` | 0.712 | 0.445 | 1.011 | 0.607 |
| **The step divided by `d·(1 + (d − 1)·t)`** | 0.676 | 0.441 | 1.014 | 0.618 |

Our first guess was that the cap was the fault. But a looser cap made dense data worse, because a heavy row then undoes what the other rows taught.
Heavy rows need a small step. A fixed divisor does harm where the penalty is weak: on WordNet with `-C 30`, dividing by `1 + 39·t` raised
the objective from 0.76 to 1.65, while with `-C 1` it did not raise it. So `d² − 1` is ten times the relative variance of the weights, but at most the job's total
step times an estimate of the objective's curvature. With equal weights `d` is 1, and the bits are as before.

The default recipe keeps its step. With balanced weights on `wordnet`, `lopsided` and `short-rows`, the smaller step moved macro recall by +0.4, −0.1 and −0.1 points,
and lost 0.4 to 1.2 points of top-1.

The schedule knows only each class's total weight. So it does not see sample weights that are uneven within a class.

## A heavy row is learnt as its copies would be

With the smaller step, the test log-loss on a set of 20,000 rows was still 11% above scikit-learn's. A plain C++ copy of the learner, which is not in the
repository, let us change one thing at a time. Fresh normalizers did not help, nor did any of eight schedules on all the sets. Removing the cap made it far
worse. The cause was **overshoot**. In the first epochs, one row of weight 100 moved its own scores by up to 8, however little loss it had left, and a
weak penalty takes many epochs to bring such weights back.

| The prototype: objective and test log-loss | Dense, 20,000 rows | Another | Dense, 5,000 | Text, 20,000 |
|---|---|---|---|---|
| scikit-learn | 0.411, 0.565 | 0.841, 1.087 | 0.768, 0.946 | 0.265, 1.157 |
| One clipped step | 0.430, 0.635 | 0.857, 1.187 | 0.784, 0.966 | 0.269, 1.200 |
| The same with fresh normalizers | 0.426, 0.634 | 0.849, 1.154 | 0.774, 0.952 | 0.266, 1.178 |
| One step, not clipped | 0.527, 0.852 | 0.948, 1.488 | 0.853, 1.117 | 0.581, 1.777 |
| Copies of the row, spread through its tile | 0.413, 0.561 | 0.842, 1.104 | 0.775, 0.910 | 0.266, 1.136 |
| **Copies of the row, one after another** | 0.414, 0.559 | 0.842, 1.102 | 0.776, 0.901 | 0.266, 1.132 |
| Infinitely many copies, without the smaller step | 0.601, 0.702 | 1.065, 1.521 | 0.994, 1.203 | 0.284, 1.169 |

So both are needed: the copies, and the smaller step. A row's update moves only along that row, so the copies are followed in the block's 32 scores, and the
weights are written once (bdad449). No weight is clipped any more, whether it is a class's or a row's.

The product's balanced test log-loss follows, after 10 epochs of `--exact -C 1`. Each set has two classes of 0.2%. The text is WordNet's definitions by topic.

| Data | Rows | Classes | scikit-learn | Before | Now |
|---|---|---|---|---|---|
| Gaussian | 20,000 | 5 | 0.565 | 0.629 | 0.565 |
| Gaussian, with closer classes | 20,000 | 5 | 1.087 | 1.167 | 1.134 |
| Gaussian | 200,000 | 5 | 0.486 | 0.491 | 0.490 |
| Gaussian | 50,000 | 3 | 0.528 | 0.553 | 0.548 |
| Gaussian | 50,000 | 10 | 0.457 | 0.466 | 0.454 |
| Gaussian | 50,000 | 20 | 0.410 | 0.413 | 0.410 |
| Gaussian | 5,000 | 5 | 0.946 | 0.945 | 0.926 |
| Text | 20,000 | 5 | 1.157 | 1.188 | 1.158 |
| Text | about 70,000 | 20 | 0.991 | 0.996 | 0.994 |

Two sets are still 4% above. In the prototype, fresh normalizers closed the rest of the gap on the one with 3 classes, and 30 epochs nearly closed it on both.

## The default recipe balances by a shift

On the names of PCI and USB devices, `--class-weight balanced` cost 24 points of top-1 and gained no macro recall. Release 0.3.0 lost 26, and `--exact` reaches only 64.6, so
the fault is mostly the objective's. A class of one row gets that row's common words with the weight of a whole class, and a large class's rows become too light to be learnt.

At the optimum, weighting a class multiplies its odds by the weight. So the default recipe now trains without the weights, and adds their logarithms to the intercepts. Cells have top-1 and macro recall, from one run.
*Two classes* is WordNet's definitions, of which 1.1% have one topic.

| | Devices | `maintainers` | `german` | `sections` | Two classes |
|---|---|---|---|---|---|
| Not balanced | 79.3, 50.4 | 77.9, 65.6 | 73.5, 54.7 | 79.3, 72.1 | 99.1, 63.4 |
| Weights, as before | 54.9, 50.7 | 60.3, 67.5 | 66.9, 59.7 | 77.7, 75.7 | 98.8, 75.5 |
| Their square roots | 75.8, 51.5 | 76.0, 68.2 | 72.4, 58.5 | 78.9, 74.6 | |
| A shift | 71.7, 52.1 | 69.6, 68.6 | 66.7, 62.1 | 75.7, 75.8 | 75.6, 84.4 |
| As if each class had 8 more rows | 74.6, 52.5 | 71.2, 68.1 | 67.2, 61.9 | 76.0, 75.9 | 75.9, 84.6 |
| **And divided by the temperature** | 76.3, 52.2 | 73.1, 68.0 | 69.7, 61.6 | 77.2, 76.2 | 94.4, 87.4 |

The temperature has divided the log prior that the shift is to take out, which is why the whole shift overshot. These sets had no part in the choice:

| | `thai` | `japanese` | `chinese` | `package-names` | `wordnet-topics` | `countries` |
|---|---|---|---|---|---|---|
| Weights | 68.5, 65.6 | 68.1, 59.1 | 69.4, 58.1 | 84.6, 75.5 | 78.2, 66.3 | 45.3, 52.7 |
| The shift | 69.8, 65.3 | 70.3, 60.8 | 71.3, 60.8 | 84.7, 77.3 | 77.6, 69.5 | 54.7, 52.7 |

On made-up rows with a very long tail, the shift keeps a top-1 of 32.2, where weights gave 20.2, but its macro recall is 10.7 against 13.3. On 400,000 made-up listings with a title and a vector, it gives 81.0 and 71.7, and weights 79.5 and 73.0.
With few classes the shift costs more top-1 than the weights did, because it really balances them: the model had memorised the heavy rows. Weights that are given by label or by row stay weights.

## Light rows teach first

We swept seven units over seven data sets and eight kinds of weights. None suits all: text wants its light rows learnt in full, and tables want their heavy
rows learnt only once. Nor can a histogram say whether light rows are sound, outdated or wrong.

So the weights now change over the job. A typical row counts as one copy throughout. For the first quarter of the job, lighter rows are *lifted* to one copy too, and
by two fifths they have their true weights again. What they taught remains unless heavier rows contradict it.

Cells have top-1 with 0.7.0, before this change and after it, from one run. *Wrong* rows have shuffled labels. With *drift*, half of the classes had another meaning
in the older rows.

| Weights | A table | `wordnet-topics` | `wordnet` | 4,000 vectors |
|---|---|---|---|---|
| None | 49.7 | 68.4 | 38.3 | 69.2 |
| 15% at 0.01 | 47.8, 47.8, 49.3 | 65.5, 65.6, 68.0 | 36.2, 36.2, 37.3 | 65.9, 66.0, 68.9 |
| Half at 0.01 | 45.9, 45.8, 47.5 | 65.2, 65.3, 66.8 | 36.0, 36.1, 36.6 | 62.5, 62.6, 68.1 |
| Those, and wrong | 45.7, 45.6, 47.1 | 54.4, 54.4, 63.2 | 23.8, 23.8, 29.0 | 61.7, 61.6, 66.3 |
| Half at 0.001 | 42.9, 46.9, 47.3 | 62.7, 64.3, 66.5 | 35.2, 30.8, 36.4 | 59.8, 66.9, 68.0 |
| Those, and wrong | 43.0, 46.6, 46.7 | 55.0, 64.3, 63.0 | 24.6, 30.2, 28.9 | 59.4, 66.2, 66.4 |
| Decay to e⁻⁵ | 45.9, 45.9, 46.7 | 66.0, 66.2, 66.6 | 37.1, 37.0, 36.9 | 63.0, 62.8, 66.4 |
| Decay to e⁻²⁰ | 37.9, 39.2, 42.7 | 63.0, 60.5, 63.1 | 32.6, 29.5, 34.0 | 62.5, 55.3, 64.2 |
| That, with drift | 35.1, 39.1, 41.2 | 55.4, 57.2, 59.0 | 27.1, 26.5, 28.2 | 44.2, 47.0, 51.5 |

A longer lift suits sound rows, and a shorter one wrong rows. With half of `wordnet` at 0.01, a lift that ends at 0.2, 0.4 and 0.7 of the job gave 34.7, 36.6 and 37.5 if they
were sound, and 30.4, 28.6 and 26.1 if not. It must also end before the calibration is measured. With three epochs and mild weights, `wordnet` loses up to 0.5 points.

**The lift alone failed for weights that go by class.** With half of the topics at 100, top-1 fell from 62.7 to 55.7, because the heavy classes undid what the light ones had
learnt. So as far as the classes explain the weights, text keeps the light unit, and has 62.7 again.

Rows now count as switched off only beyond a gap of 4,096 times, and light classes need no rule of their own.

## Exact rules of release 0.11.0

- A typical row's sample weight counts as one copy, so the units of the weights do not matter. If they go by class, a light
  class's does. Light rows may be outdated, or as sound as the rest. So a job with uneven weights tries them to the powers 1, 0.5
  and 0 on a sample, judges each on held-out rows by their true weights, and prints its choice. That takes up to a few seconds.
  With over 65,536 classes the power is 0.5. An `--exact` job that is not solved counts the mean weight as one copy. Give it
  `--step 1` and more epochs if its data is dense and noisy, or its weights are uneven within a class.
