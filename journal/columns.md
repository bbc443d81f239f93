# Columns that are out of scale

One raw price beside tf-idf values took WordNet's top-1 from 52.7 to 12.7, with the defaults and
without a word. It did three kinds of harm. The price set `q`, so the words got a step 50 times too
small. The default `C` is `30/q`, so they got a penalty 50 times too large. And the cap on a row's
step all but silenced the rows where the price was high.

`benches/learner/columns.py` makes every case below and finds its optimum with L-BFGS. `words` is 201 of
WordNet's classes, since L-BFGS cannot manage all 2,404. F is scikit-learn's objective **on the data
as given**, with C = 30 for tf-idf and 1 otherwise. Top-1 is with the default `C`. One run each, of 10
epochs unless it says otherwise.

## The result

| Case | F before | **F now** | 100 epochs | Optimum | Top-1 before | **now** | Optimum's |
|---|---|---|---|---|---|---|---|
| Words alone | 0.4562 | the same bits | 0.4500 | 0.4495 | 80.1 | 80.1 | 80.0 |
| + a log-normal price that is noise | 3.8247 | 0.4547 | 0.4482 | 0.4477 | 24.8 | 79.7 | 79.1 |
| + one that tells | 3.6873 | 0.4342 | 0.4207 | 0.4187 | 23.2 | 79.7 | 79.0 |
| + one with σ = 3 | 17.164 | 0.4518 | 0.4417 | 0.4335 | 16.0 | 79.7 | 79.0 |
| + a year, 2010 ± 5 | 5.0096 | 0.4278 | 0.4173 | 0.4168 | 3.8 | 79.7 | 78.7 |
| + a price in a tenth of the rows | 2.3094 | 0.4541 | 0.4471 | 0.4462 | 70.9 | 80.0 | 79.1 |
| + three standardised columns | 0.3936 | 0.3740 | 0.3579 | 0.3574 | 79.4 | 82.6 | 80.8 |
| + twenty dense, from 3 to 30,000 | 4.8756 | 0.4079 | 0.3976 | 0.3971 | 5.8 | 73.9 | 72.2 |
| + one of a thousand, near 100 | 3.4792 | 0.4077 | | 0.2684 | 2.2 | 73.6 | 29.8 |
| Raw counts | 0.9204 | 0.9204 | 0.9076 | 0.9066 | 73.2 | 73.2 | 72.5 |
| + a price | 1.2180 | 0.8626 | 0.8376 | 0.8356 | 63.4 | 74.7 | 73.2 |
| Raw counts of long documents | 0.7280 | 0.4762 | 0.2508 | 0.2209 | 36.0 | 39.0 | 36.5 |
| Twelve amounts and four flags | 1.4574 | 0.2662 | | 0.2582 | 50.9 | 90.2 | 89.9 |
| Iris | 0.2371 | 0.1948 | 0.1937 | 0.1936 | | | |
| Wine | 0.5618 | 0.0661 | 0.0664 | 0.0634 | | | |
| Breast cancer | 0.1909 | 0.1037 | 0.0892 | 0.0866 | | | |
| Digits | 0.0534 | the same bits | 0.0149 | 0.0096 | | | |

The last four have too few test rows for a top-1. On all of WordNet, where the words alone give 52.7:

| | Noise | Price | σ = 3 | A tenth | Twenty | A thousand |
|---|---|---|---|---|---|---|
| Top-1 before | 12.7 | 13.9 | 10.5 | 48.6 | 1.0 | 0.6 |
| **Now** | 52.6 | 55.5 | 53.0 | 52.8 | 52.1 | 49.7 |

## The design

[The update rule](update-rule.md) had put this off, because a step for each feature seemed to rule
out one L2 factor for a block. It need not. Ingest stores `(x − centre) · factor`, the kernel runs
unchanged, and after each tile the few rescaled rows are **given back the decay** that they did not owe.
The penalty stays the true one. Intercepts are not penalised, so centring is exact too.

**The other units last for one lap.** A block's first tile converts its weights, and the end of the lap converts
them back, exactly, because factors are powers of two. We first meant to keep factors in the model, as idf
is kept. Then the model's format, queries, warm start, `evaluate` and `coef_` would each have had to know.

**The statistics come from a sample:** the distinct rows with the smallest hashes, up to 1.5 MiB. That
is order-free, and merges. Sums for each column, which we did not build, would grow every table of a data set
with millions of features, could not shrug off an outlier, and could not say what `q` becomes. Rows of unit
length are not sampled at all, so tf-idf, text and `synth` pay nothing and can never be rescaled.

**Nothing is rescaled unless that halves `‖x‖²` in one row in 200.** So even data keeps recipe 1's bits and data hash.

## What else was tried

Each row changes one thing in 069bd4a, where the choices are environment variables. F:

| | Price | σ = 3 | Year | Twenty | Counts + price | Amounts | Iris | Wine | Cancer |
|---|---|---|---|---|---|---|---|---|---|
| As it was there | 0.4341 | 0.4521 | 0.4278 | 0.4076 | 0.8625 | 0.4221 | 0.1948 | 0.0661 | 0.1037 |
| Plain scaling: no decay given back | 0.4368 | 0.4527 | 0.4310 | 0.4113 | 0.8712 | 0.4220 | 0.2247 | 0.0930 | 0.2087 |
| No centring | 0.4337 | 0.4515 | 0.4559 | 0.4347 | 0.8628 | 0.4809 | 0.2371 | 0.1126 | 0.1003 |
| Dense columns made as large as a word | 0.4314 | 0.4521 | 0.4262 | 0.4143 | 0.8625 | 0.4221 | 0.1948 | 0.0661 | 0.1037 |
| … or as weak as the strongest word | 0.4395 | 0.4532 | 0.4341 | 0.4186 | 0.8901 | 0.4221 | 0.1948 | 0.0661 | 0.1037 |
| Rare columns rescaled from twice the usual size | 0.4419 | 0.4605 | 0.4356 | 0.4152 | 0.8650 | 0.4221 | 0.1948 | 0.0661 | 0.1037 |
| The usual size is the lower quartile | 0.4341 | 0.4521 | 0.4278 | 0.4076 | 0.8625 | 0.2664 | 0.1959 | 0.0658 | 0.1300 |
| The top tenth of the values clipped, not 1% | 0.4314 | 0.4823 | 0.4262 | 0.4072 | 0.8584 | 0.4221 | 0.1948 | 0.0662 | 0.1036 |

Three things changed after that.

- **The usual size.** The median failed where most columns are large, and the quartile where many are tiny.
  It is now the median, lowered towards the smallest tenth but never under 1. That has the better of both.
- **Only 0.1% of the values are clipped.** With 1%, a Pareto tail cost 3.9% of F in a test, and now 0.3%. It
  cost σ = 3 half a point on WordNet.
- **Columns that the sample misses** take the factor of their neighbours by index. With the last change, that took
  WordNet with a thousand columns from 48.2 to 49.7, and its test loss from 4.21 to 3.00.

## What it costs

CPU seconds, on a very busy machine. Reading a million rows of 40 non-zeros, with one short epoch, took 2.1
before and after at unit length, 2.3 and 2.6 at other lengths, and 2.0 and 2.5 with a price (medians of three).
Ten epochs of WordNet are no slower, with a price or without. With a thousand rescaled columns they took 8.3 and 10.9
against 5.9 and 6.0: WordNet's tiles have under 900 rows, and each gives back the decay of every such column.

The sample also lies on disk in every summary, which filled the simulator's tightest disks in 4 seeds of 5,000.
It is now stored compactly, and admission books the summaries.

## What is still off

- **A weak penalty takes many epochs,** rescaled or not: the digits, the long documents and the thousand columns.
  In the last, large rare columns are as good as unpenalised, and the optimum overfits badly.
- **Wine stays 4% off,** and the Gaussian classes of [the update rule](update-rule.md) are
  unchanged, having no uneven column. Of wine's gap of 0.0030, 0.0024 is the penalty on a vector that all classes share: the
  drift described there. It changes no prediction, and removing it would take a sum across class blocks.
- **Large rare columns at scattered indices,** as hashing gives, are found only if the sample has them.
- **A column that over an eighth of the rows lack** is not centred. It does no harm, but a year then tells little.
- **Dense rows of over 8,000 columns** are left alone, because under 16 of them fit in the sample.

## Exact rules of release 0.11.0

- Typical values under 1e-34 are refused, because their weights would overflow.
- Every column that lies far from zero and that a quarter of the rows have is filled, and so are at least 16 rarer ones.
