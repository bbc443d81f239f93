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

The schedule knows only each class's total weight. So it does not see sample weights that are uneven within a class, and those are still clipped.
