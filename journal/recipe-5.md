# Recipe 5: the learner against a known truth

Until recipe 5 the tests showed that every way of training gives the same bits, and compared the default recipe with the
exact one on small data. They did not show that a large job gives a good model, and some did not.
`crates/local/tests/local/known_truth.rs` now draws rows from a known softmax model, and demands nearly its accuracy.

## Split laps

[The bug](bugs/split-laps-ruin-large-tables.md) was in the rule that joins the parts of a lap. A feature now gets the
plain mean of the parts' changes if chance puts it in about 128 or more of each part's own rows.

## Real data, before and after

Default options, one run each, on the sets of [benches/datasets](../benches/datasets/README.md). Before is 6c4962e, and
after is 19b450f. Both are optimised debug builds. The times are the processor seconds of `train` on six threads. The
machine was very busy, so jobs with the same bits differ by up to a quarter. Sets are raw text unless they say otherwise.
No top-1 fell by more than 0.06 points, and no log-loss rose by more than 0.2%.

| Data | Top-1 before | After | Log-loss before | After | Seconds before | After | Same fingerprint |
|---|---|---|---|---|---|---|---|
| `thai` | 72.59 | 72.59 | 0.951 | 0.951 | 0.4 | 0.5 | Yes |
| `three-rows` | 30.86 | 30.86 | 6.007 | 6.007 | 3.8 | 3.9 | Yes |
| `unicode-names` | 70.12 | 70.12 | 1.112 | 1.112 | 1.8 | 1.6 | Yes |
| `chinese-documents` | 78.52 | 78.52 | 0.889 | 0.889 | 0.4 | 0.5 | Yes |
| `package-names` | 85.51 | 85.51 | 0.598 | 0.598 | 1.7 | 1.8 | Yes |
| `chinese` | 74.52 | 74.52 | 1.037 | 1.037 | 2.8 | 2.6 | Yes |
| `japanese` | 73.84 | 73.84 | 1.054 | 1.054 | 2.5 | 2.7 | Yes |
| `german` | 73.44 | 73.44 | 1.023 | 1.023 | 3.5 | 4.0 | Yes |
| `wordnet-words` | 30.79 | 30.79 | 4.355 | 4.355 | 7.2 | 7.1 | Yes |
| `countries` | 61.68 | 61.67 | 1.722 | 1.721 | 8.2 | 8.6 | No |
| `sections` | 79.07 | 79.07 | 0.823 | 0.823 | 3.7 | 4.2 | Yes |
| `places` | 46.46 | 46.46 | 4.102 | 4.102 | 16.5 | 16.4 | Yes |
| `maintainers` | 76.72 | 76.72 | 1.285 | 1.285 | 5.8 | 6.1 | No |
| `wordnet-topics` | 79.41 | 79.88 | 0.716 | 0.710 | 8.2 | 8.5 | No |
| `no-spaces` | 55.34 | 55.34 | 2.181 | 2.181 | 30.6 | 31.8 | Yes |
| `wordnet` | 58.59 | 58.59 | 1.998 | 1.998 | 26.0 | 25.0 | Yes |
| `function-names` | 84.77 | 84.77 | 0.851 | 0.851 | 13.7 | 13.8 | Yes |
| `translations` | 25.20 | 25.20 | 6.051 | 6.051 | 86.7 | 81.6 | Yes |
| `comments` by top folder | 86.41 | 87.10 | 0.423 | 0.411 | 35.7 | 35.6 | No |
| `comments` | 66.24 | 66.24 | 1.776 | 1.776 | 86.6 | 90.4 | Yes |
| A million of `short-rows` by top folder | 86.89 | 88.07 | 0.435 | 0.393 | 79.6 | 85.7 | No |
| `long-rows` | 81.84 | 81.84 | 0.899 | 0.899 | 81.6 | 75.4 | Yes |
| `many-classes` | 54.85 | 54.85 | 3.051 | 3.051 | 246.3 | 271.0 | Yes |
| `short-rows` | 73.43 | 73.40 | 1.438 | 1.438 | 74.3 | 68.8 | No |
| `wordnet`, counts | 52.77 | 52.77 | 2.575 | 2.575 | 5.8 | 5.1 | Yes |
| `wordnet`, numbered | 55.23 | 55.23 | 2.217 | 2.217 | 3.2 | 2.9 | Yes |
| `uneven`, numbered | 61.03 | 60.97 | 1.739 | 1.741 | 3.6 | 3.8 | No |
| `next-word`, numbered | 15.59 | 15.59 | 6.012 | 6.012 | 20.2 | 19.4 | Yes |
| `digits`, numbered | 95.21 | 95.21 | 0.156 | 0.156 | 0.0 | 0.0 | Yes |
| `lopsided`, numbered | 65.40 | 65.40 | 1.521 | 1.521 | 2.0 | 2.4 | Yes |
| `gaussian`, numbered | 80.07 | 80.07 | 0.732 | 0.732 | 23.9 | 23.5 | Yes |
| `overfit`, numbered | 95.56 | 95.58 | 0.295 | 0.293 | 4.3 | 5.3 | No |

An earlier version took one bit from the fixed point of mass. That changed the bits of nearly every set, and moved top-1
by up to 0.17 points either way for no gain, so masses that are out of range got the highest codes instead.

## Long rows

[The bug](bugs/long-rows-barely-count.md). Each cell has top-1 on held-out short rows, and then on long ones. The first
four sets are made-up word counts. The last is counts of Linux's comments by top folder, with four rows in five cut from
120 words to 8. scikit-learn and `--exact` have `C` = 1.

| Data | Default before | After | `--exact` before | After | scikit-learn |
|---|---|---|---|---|---|
| 2% of the rows are 100 times as long | 22.3, 43.7 | 22.9, 54.2 | 22.4, 45.2 | 22.7, 56.4 | 22.7, 56.8 |
| 10% are | 22.9, 49.7 | 23.2, 64.9 | 23.5, 51.7 | 22.9, 65.4 | 23.1, 65.7 |
| Log-normal lengths | 23.5, 63.6 | 23.6, 68.5 | 23.9, 66.6 | 23.3, 68.7 | 23.8, 69.1 |
| 40 classes and 5,000 words | 7.4, 75.1 | 7.7, 80.5 | 7.8, 78.3 | 8.1, 81.2 | 7.7, 78.9 |
| Dense, and 10% are 30 times as large | 23.5, 80.3 | 23.7, 85.6 | 23.5, 78.6 | 23.9, 85.7 | 23.9, 85.9 |
| Linux's comments | 72.4, 88.5 | 71.9, 88.7 | 72.0, 89.0 | 72.0, 89.1 | 72.2, 89.1 |

- **A fall with no limit** took WordNet's counts from 52.8 to 51.8, and to 41.0 if one row in a hundred was multiplied by
  1,000. Those weights get too few updates to bear a small step. So the fall is limited by the updates of a weight.
- **The low step from the start** was best on the made-up sets, and cost 5 points on the short rows of Linux's comments.
  So the step starts low only where updates are plentiful.
- **A steeper or an earlier fall** gained up to 2.5 points on the two sparsest made-up sets and next to nothing on the
  others, and was left out.

## The exact recipe

[Small `C`](bugs/exact-small-c-stops-short.md) and [the drift](bugs/exact-drifts-with-many-epochs.md). Each cell is how far
the objective ends above scikit-learn's, in percent, before and after. They were measured before the fall for long rows
had its final constants.

| `C`, epochs | Wine | Breast cancer | Columns from 0.001 to 1,000 | 20 Gaussian classes | 100 of them |
|---|---|---|---|---|---|
| 1e-7, 100 | 13.9, 0.00 | 94.3, 0.00 | 6.91, 0.00 | 0.00, 0.00 | 0.00, 0.00 |
| 0.0001, 10 | 77.5, 0.89 | 293, 4.29 | 7.59, 0.13 | 0.00, 0.00 | 0.00, 0.00 |
| 0.0001, 100 | 37.9, 0.01 | 222, 0.01 | 0.18, 0.01 | 0.00, 0.00 | 0.00, 0.00 |
| 1, 100 | 0.93, 0.60 | 3.46, 1.83 | 0.06, 0.02 | 0.14, 0.02 | 0.04, 0.03 |
| 100, 1,000 | 2.14, 2.79 | 0.33, 0.29 | 0.40, 0.05 | 0.53, 0.04 | 0.10, 0.04 |

On WordNet, taking back a quarter of the drift moved the objective from 0.7896 to 0.7897, and taking back half to 0.7900.

## What is still off

- **A weak penalty on nearly separable data takes many epochs,** as [before](columns.md#what-is-still-off).
- **Huge rows, and many tiny columns of noise,** were still off at 19b450f. The next section is about them.

## Huge rows, tiny columns and spikes

The bugs are [huge rows](bugs/huge-rows-spoil-sparse-data.md), [tiny noise](bugs/many-tiny-columns-overfit.md) and
[spikes](bugs/unsampled-spikes-give-extreme-scores.md). Each cell has top-1 and log-loss on 4,000 held-out rows, with
default options and one run. Before is 1be4038, and scikit-learn has `C` = 1.

| Made-up data | Before | After | scikit-learn |
|---|---|---|---|
| 500 sparse flags, and 1% of the rows times 1,000 | 18.3, 2.66 | 33.0, 2.18 | 32.7, 2.18 |
| … times 100 | 23.8, 2.49 | 33.4, 2.17 | 33.5, 2.21 |
| … counts in place of flags | 28.7, 2.31 | 52.8, 1.41 | 52.4, 1.47 |
| … with a price | 19.6, 2.65 | 33.0, 2.18 | 24.9, 2.50 |
| 300 rows, 10 real columns, 200 of noise at 0.001 | 63.3, 0.82 | 81.0, 0.47 | 80.6, 0.46 |
| … 2,000 of noise | 41.9, 1.15 | 81.1, 0.48 | 80.6, 0.46 |
| … 3,000 rows | 76.3, 0.56 | 79.5, 0.48 | 79.8, 0.47 |
| … 10,000 rows | 82.7, 0.42 | 82.7, 0.42 | 83.7, 0.39 |
| … and 3 real columns at 0.001 | 63.0, 0.85 | 78.2, 0.53 | 71.2, 0.65 |
| … the 200 are weak but real | 58.0, 1.01 | 58.0, 1.01 | 38.3, 1.10 |
| 20 real columns, 10 of noise at 1e-6 with spikes of 0.5 | 71.0, 31.5 | 70.9, 0.74 | 71.3, 0.74 |
| … spikes only in the test rows | 70.8, 44.2 | 71.0, 0.74 | 71.3, 0.74 |
| … 30 of noise | 41.8, 2.62 | 72.1, 0.71 | 72.2, 0.70 |
| … the 10 are real | 79.5, 887 | 78.9, 892 | 61.8, 0.95 |
| … real, at 0.01, and one row has spikes of 1 | 79.5, 0.51 | 79.5, 0.51 | 67.0, 0.84 |

Real text keeps its bits. The fingerprints are the same before and after on `countries`, `german`, `places`, `sections`,
`wordnet` and `wordnet-topics` as raw text, on WordNet's counts, and on `wordnet`, `lopsided`, `uneven`, `overfit` and
`digits` as numbered features. So are those of 11 of 13 cases of `benches/learner/columns.py`. The other two are
`words+heavy`, which went from 81.08 and 0.829 to 81.22 and 0.827, and `wordnet+price`, where top-1 stayed at 57.59 and
log-loss went from 2.083 to 2.080.

## Limits, rows of length 1, and floating sums

Before is e5a49b2c. Cells have top-1 and log-loss on held-out rows, from one run.

**[Spikes](bugs/spikes-in-a-useful-tiny-column-give-extreme-scores.md).** Of ten useful columns one is about 1e-6, and is 0.5
in one test row of 1,000. There are 10,000 training rows. With no spikes at all, the default has 75.8 and 0.63.

| Training spikes | Before | After | `--exact`, `C` = 1e14 | scikit-learn, `C` = 1e14 | … `C` = 1, standardised | … `C` = 1 |
|---|---|---|---|---|---|---|
| 0 | 75.7, 466 | 75.7, 0.63 | 75.9, 545 | 75.5, 533 | 75.5, 511 | 72.3, 0.70 |
| 1 | 75.7, 465 | 75.8, 0.63 | 75.8, 543 | 75.6, 514 | 72.3, 0.71 | 72.3, 0.70 |
| 10 | 72.5, 0.71 | 75.7, 0.63 | 72.0, 0.71 | 72.3, 0.70 | 72.4, 0.70 | 72.3, 0.70 |
| 100 | 72.5, 0.71 | 75.7, 0.63 | 72.5, 0.70 | 72.3, 0.70 | 72.3, 0.70 | 72.4, 0.70 |

**[A column beside tf-idf](bugs/tiny-column-beside-unit-rows-is-not-learnt.md).** The rows are WordNet's, with its own classes
or with those merged into ten.

| Added | Before | After | Ten classes, before | After |
|---|---|---|---|---|
| Nothing | 55.2, 2.22 | The same | 72.1, 0.84 | The same |
| A useful column, times 0.3 | 61.2, 1.85 | The same | 84.6, 0.45 | The same |
| … times 0.01 | 56.5, 2.12 | 60.6, 1.89 | 82.4, 0.52 | 84.0, 0.47 |
| … times 0.0001 | 55.1, 2.21 | 59.4, 1.94 | 72.0, 0.84 | 84.2, 0.46 |
| 40 columns of noise at 0.0001 | 54.5, 2.25 | 54.7, 2.25 | 72.1, 0.84 | 72.3, 0.84 |

**[The first loss](bugs/first-loss-is-low-on-rows-of-another-scale.md),** with `--exact` and 70 classes.

| The rows are multiplied by | True | Before | After |
|---|---|---|---|
| 0.1 | 4.489 | 4.296 | 4.488 |
| 5 | 9.173 | 9.162 | 9.173 |
| 1,000 | 1,849.1 | 3.1 | 1,849.1 |

**Real data keeps its bits.** The fingerprints are the same before and after on the sets of the first table, save that
the two by top folder were not run. They are also the same on `dense`, `uneven-scaled`, and the tf-idf of `places`,
`three-rows` and `long-rows`.

Warm starts do get other bits. These had three epochs, from a parent that had been trained on two thirds of the rows.

| Data | Top-1 before | After | Log-loss before | After |
|---|---|---|---|---|
| `wordnet` | 57.30 | 57.45 | 2.115 | 2.106 |
| `countries` | 60.74 | 60.88 | 1.773 | 1.772 |
| `sections` | 78.79 | 78.80 | 0.835 | 0.835 |
| `maintainers` | 75.12 | 75.20 | 1.380 | 1.377 |
| `german` | 72.93 | 73.07 | 1.052 | 1.051 |
| `places` | 43.38 | 43.49 | 4.344 | 4.337 |
| `wordnet-topics` | 79.30 | 79.40 | 0.726 | 0.726 |
| `unicode-names` | 69.58 | 69.45 | 1.159 | 1.159 |
