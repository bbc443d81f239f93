# Recipe 11 against release 0.9.0

Recipe 11 changes the [terms](default-terms.md), the [weights' power](trials.md), [small tables](solver.md), dense columns and warm starts.
This is an independent check of them, on other data than they were developed on wherever that was possible.

## The rule

Over three seeds, no data set may lose over 0.5 points of top-1, or gain over 2% of log-loss, beyond sampling error. The means may not get worse at all.
[`benches/learner/no_worse.py`](../benches/learner/README.md) applies that. Its margin is 1.96 standard errors, from the rows' paired differences and from the seeds.
Most tables have only a few hundred test rows, so the rule can miss a loss of a few points on one of them. Their mean is the better evidence.

The build has the learner of e8a14c23. One with that of 36b08eb1, which changes only whitened columns, gave the same figures on all 74 tables.
Both lack the change to warm starts, copies and groups, which was tried in builds of its own. The last of those gave the same fingerprints on ten cold starts.

| Data | Sets | Mean change of top-1 | The worst | Log-loss, geometric mean | Misses |
|---|---|---|---|---|---|
| Raw text | 22 | +0.68 | `unicode-names.tsv`, -0.30 ± 0.77 | -1.7% | 0 |
| Embeddings, alone or beside their text | 10 | +0.25 | None fell | -1.0% | 0 |
| Real tables | 74 | +1.32 | `table-ionosphere`, -4.40 ± 4.16 | -16.0% | 0 |
| Numbered features | 14 | +0.00 | None fell | +0.0% | 0 |

Of the 74 tables, 46 were kept aside until each change was built. The prototype of the solver had seen 27 of those. Sets that the last table lacks, such as `kernel`, were not measured with this build.

**Time.** The new build has assertions, and 0.9.0's has none. With the same recipe, that alone took 1.6 to 2.4 times as long on six sets. Text and numbered features stay
within about that range, so no slowdown shows, but one of a quarter would not. The median table takes seven times as long, assertions included, and none takes over three seconds.
A job with uneven weights takes two to ten times as long as it does without them, if it is small.

## Misses

The benchmarks' own sets have none, though `ionosphere` comes close, with 106 test rows. These are from about 140 harder variants of real sets: other weights, copies, missing parts, units and columns of noise.
Each was run on an early build of the change that it concerns. Cells have top-1 / log-loss.

| Case | 0.9.0 | Now |
|---|---|---|
| **A solved table, whose test rows each lack one column:** `gapminder` | 31.6 / 2.48 | 32.6 / 10.9 |
| `us_contagious_diseases` | 23.2 / 3.03 | 25.0 / 15.5 |
| `diamonds` | 36.4 / 2.28 | 34.5 / 4.82 |
| `Computers`. Eight more such tables had no miss | 82.8 / .481 | 80.5 / .589 |
| `ames` as a matrix of raw numbers and one-hot categories | 80.2 / .606 | 79.6 / .632 |
| 200 rows of `mlc_churn`, with its common class sampled at a tenth and weighted by 10, in an early build | 87.7 / .319 | 86.7 / .341 |

The first four are the known issue `solved-table-is-too-sure-without-a-number`. Blanking a cell in a tenth of the training rows did not mend it: `gapminder` still had 5.5.

## What else is still wrong

| Case | Result |
|---|---|
| A row without its text, beside a category | It is right in 36%, with a calibration error of 26 points. In 0.9.0 those were 31% and 20 |
| A vector from an encoder that was fitted to the training rows | It says 88%, and is right in 63%. The text alone is right in 72%. 0.9.0 was the same |
| Each training row has a text or a vector, and test rows have both | It says 66%, and is right in 80%. 0.9.0 was the same |
| `--new-rows add` on a solved parent | `gapminder` falls from 62.7% to 57.0% with one row, and to 50.8% after eight batches. A cold start has 78.5% |
| `--new-rows add` of only some classes, on tables of numbers | `penbased` falls from 95.7% to 78.0% on its old classes. Texts and embeddings lost at most 1.4 points |
| The gate, with renumbered labels | A worse model passed in 5 of 60 cases, where the old model seldom got those classes right |
| The gate with `--by label` | It stopped 9 of 70 sound pairs, because classes trade rows. By other columns it stopped none of 140 |
| `predict --explain` with a text and a category | It scans all the features for each answer. 1,324 rows had not ended after seven minutes, as in 0.9.0 |

## What was found and mended

| Fault of an early build | Before | After |
|---|---|---|
| Adding only a new class's rows destroyed the old classes, in 10 of 10 sets | From 67 to 98%, down to 0 to 42% | It is refused |
| Adding rows of one old class did the same, more mildly | From 64.2 to 34.2 | 64.1 |
| Rows with uneven weights, added to a small parent, against 71.4 from cold | 60.5 | 68.7 |
| `compact` pruned and rounded a solved table's weights | From 81.1 to 50.4 | 78.5, as its folder has |
| `audit --blocks all` failed on every solved model from a cluster | 12 of 12 | None of 3 |
| Meaningless weights on 200,000 rows kept the power ½, in two seeds of three. 0.9.0 has 83.5 | 82.2 | 84.4 |
| The tests of ten exact epochs could go to the solver, and so no longer guarded the steps | | They take steps |

## What held

- About 40 jobs of all these kinds had one fingerprint in the reference, on one to three threads, with shuffled rows in other files, in 128 MiB and on three local nodes.
  Since the fix above, their compact files were within 0.6 points of their folders. Four jobs from Python's frames had the command's fingerprints.
- With 70% of the labels outdated at a weight of 0.002, texts and embeddings gained 20 to 27 points. With sound light rows they gained 1 to 4.
- A solved `--exact` job matched or beat scikit-learn's optimum in 18 of 18 cases.
- `evaluate --by` and the mean probability of `predict` agreed with pandas on five tables.
- 13 folders and compact files of 0.9.0 gave the same answers, byte for byte.

## Every data set

`NAME.tsv` is raw text. `emb-N` has N of the `sections` with their all-MiniLM-L6-v2 embeddings, `emb-wordnet` has `wordnet`'s, and `emb-wn300` has 300 of its classes.
The calibration error is the mean distance, in points, between the best label's probability and its accuracy, in ten bins.

| Data | Top-1: 0.9.0, now | Change | Log-loss | Change, % | Calibration error | Processor seconds |
|---|---|---|---|---|---|---|
| `chinese-documents.tsv` | 78.76, 80.43 | +1.67 ± 2.90 | 0.899, 0.897 | -0.2 ± 11.5 | 2.4, 3.0 | 0.37, 0.60 |
| `chinese.tsv` | 74.60, 75.49 | +0.90 ± 0.61 | 1.047, 1.018 | -2.7 ± 1.3 | 2.9, 2.8 | 1.30, 3.01 |
| `comments.tsv` | 66.11, 66.57 | +0.45 ± 0.26 | 1.774, 1.769 | -0.3 ± 0.5 | 2.8, 3.0 | 49.31, 58.52 |
| `countries.tsv` | 61.91, 61.91 | -0.00 ± 0.24 | 1.720, 1.714 | -0.4 ± 0.3 | 2.5, 1.9 | 6.83, 8.84 |
| `function-names.tsv` | 84.82, 84.75 | -0.07 ± 0.15 | 0.849, 0.854 | +0.5 ± 0.6 | 2.2, 1.9 | 10.06, 15.65 |
| `german.tsv` | 74.22, 75.29 | +1.06 ± 0.56 | 0.984, 0.938 | -4.7 ± 1.2 | 2.2, 2.1 | 1.95, 4.26 |
| `japanese.tsv` | 74.51, 75.70 | +1.19 ± 0.68 | 1.014, 0.970 | -4.3 ± 1.4 | 1.7, 1.6 | 1.90, 3.08 |
| `long-rows.tsv` | 81.84, 82.58 | +0.75 ± 0.64 | 0.884, 0.850 | -3.8 ± 2.7 | 2.5, 2.5 | 47.02, 55.06 |
| `maintainers.tsv` | 77.04, 77.40 | +0.35 ± 0.42 | 1.268, 1.253 | -1.2 ± 0.9 | 3.0, 2.1 | 4.34, 6.07 |
| `many-classes.tsv` | 54.66, 55.89 | +1.23 ± 0.24 | 3.061, 2.974 | -2.8 ± 0.4 | 6.0, 6.4 | 105.02, 184.48 |
| `no-spaces.tsv` | 55.19, 56.70 | +1.52 ± 0.61 | 2.183, 2.153 | -1.4 ± 0.8 | 6.2, 6.9 | 15.36, 23.66 |
| `package-names.tsv` | 85.52, 85.72 | +0.20 ± 0.27 | 0.586, 0.591 | +0.7 ± 1.2 | 1.5, 1.2 | 1.21, 2.36 |
| `places.tsv` | 46.41, 46.62 | +0.21 ± 0.24 | 4.063, 4.053 | -0.2 ± 0.3 | 4.7, 4.5 | 8.87, 17.55 |
| `sections.tsv` | 79.64, 80.13 | +0.49 ± 0.46 | 0.806, 0.791 | -1.9 ± 1.0 | 1.7, 1.4 | 2.09, 4.14 |
| `short-rows.tsv` | 73.40, 73.79 | +0.39 ± 0.19 | 1.452, 1.424 | -2.0 ± 0.4 | 2.8, 2.6 | 21.75, 46.58 |
| `thai.tsv` | 72.58, 72.67 | +0.09 ± 1.19 | 0.936, 0.926 | -1.0 ± 2.7 | 3.7, 4.0 | 0.27, 0.72 |
| `three-rows.tsv` | 30.84, 30.99 | +0.15 ± 0.21 | 6.017, 5.996 | -0.4 ± 0.2 | 6.1, 6.1 | 2.31, 4.99 |
| `translations.tsv` | 25.65, 26.50 | +0.85 ± 0.15 | 5.949, 5.835 | -1.9 ± 0.1 | 9.0, 9.6 | 49.36, 67.19 |
| `unicode-names.tsv` | 70.22, 69.92 | -0.30 ± 0.77 | 1.112, 1.114 | +0.2 ± 1.2 | 5.0, 5.4 | 0.97, 2.17 |
| `wordnet-topics.tsv` | 79.76, 80.58 | +0.82 ± 0.36 | 0.703, 0.673 | -4.3 ± 1.0 | 1.8, 1.5 | 3.36, 7.44 |
| `wordnet-words.tsv` | 31.11, 32.27 | +1.16 ± 0.49 | 4.357, 4.300 | -1.3 ± 0.4 | 6.4, 6.2 | 3.81, 8.82 |
| `wordnet.tsv` | 58.74, 60.62 | +1.88 ± 0.59 | 1.980, 1.886 | -4.8 ± 1.0 | 8.1, 7.3 | 10.08, 19.42 |
| `emb-20000` | 68.52, 68.52 | +0.00 ± 0.00 | 1.267, 1.267 | +0.0 ± 0.0 | 1.4, 1.4 | 0.36, 0.64 |
| `emb-20000-text` | 76.48, 76.50 | +0.02 ± 0.43 | 0.954, 0.937 | -1.8 ± 0.7 | 1.9, 2.0 | 1.56, 2.70 |
| `emb-3000` | 61.50, 61.50 | +0.00 ± 0.00 | 1.586, 1.586 | +0.0 ± 0.0 | 3.6, 3.6 | 0.11, 0.19 |
| `emb-3000-text` | 67.86, 68.06 | +0.21 ± 0.38 | 1.340, 1.311 | -2.2 ± 0.8 | 2.3, 3.1 | 0.36, 0.58 |
| `emb-600` | 52.08, 52.08 | +0.00 ± 0.00 | 1.971, 1.971 | +0.0 ± 0.0 | 1.1, 1.1 | 0.07, 0.11 |
| `emb-600-text` | 58.08, 58.38 | +0.29 ± 0.43 | 1.763, 1.773 | +0.6 ± 0.9 | 1.6, 2.6 | 0.13, 0.20 |
| `emb-wn300` | 77.72, 77.72 | +0.00 ± 0.00 | 0.845, 0.845 | +0.0 ± 0.0 | 3.0, 3.0 | 0.30, 0.57 |
| `emb-wn300-text` | 84.21, 84.79 | +0.58 ± 0.85 | 0.587, 0.570 | -3.0 ± 3.7 | 2.9, 2.9 | 1.45, 3.12 |
| `emb-wordnet` | 51.89, 51.89 | +0.00 ± 0.00 | 2.123, 2.123 | +0.0 ± 0.0 | 4.1, 4.1 | 3.50, 5.62 |
| `emb-wordnet-text` | 61.35, 62.77 | +1.42 ± 0.62 | 1.686, 1.617 | -4.1 ± 0.7 | 8.2, 7.3 | 14.62, 23.73 |
| `table-ames` | 95.56, 95.56 | +0.00 ± 0.34 | 0.150, 0.151 | +0.4 ± 4.4 | 0.8, 0.6 | 0.15, 2.37 |
| `table-australian` | 87.12, 86.15 | -0.97 ± 2.88 | 0.382, 0.356 | -6.6 ± 17.1 | 2.9, 4.7 | 0.03, 0.17 |
| `table-banana` | 73.42, 73.29 | -0.13 ± 0.45 | 0.558, 0.556 | -0.3 ± 0.6 | 3.5, 2.6 | 0.04, 0.30 |
| `table-bands` | 66.97, 67.58 | +0.61 ± 7.28 | 0.653, 0.593 | -9.1 ± 13.3 | 4.9, 5.2 | 0.02, 0.13 |
| `table-baseball` | 14.54, 16.16 | +1.62 ± 0.89 | 2.473, 2.412 | -2.5 ± 0.7 | 5.1, 3.1 | 0.21, 2.29 |
| `table-birds` | 68.21, 68.04 | -0.17 ± 0.63 | 0.693, 0.671 | -3.2 ± 0.9 | 2.0, 2.2 | 0.11, 0.55 |
| `table-breast` | 71.43, 72.22 | +0.79 ± 2.20 | 0.583, 0.570 | -2.4 ± 5.1 | 9.9, 6.7 | 0.01, 0.05 |
| `table-bupa` | 71.15, 71.47 | +0.32 ± 5.28 | 0.594, 0.539 | -9.1 ± 11.4 | 11.5, 7.0 | 0.02, 0.06 |
| `table-cells` | 82.67, 81.30 | -1.38 ± 1.61 | 0.389, 0.391 | +0.5 ± 3.2 | 4.0, 1.7 | 0.16, 1.57 |
| `table-chess` | 98.16, 98.12 | -0.03 ± 0.66 | 0.078, 0.062 | -21.1 ± 13.9 | 2.5, 1.0 | 0.06, 0.34 |
| `table-Computers` | 88.07, 88.18 | +0.11 ± 0.82 | 0.321, 0.306 | -4.7 ± 3.6 | 2.0, 1.3 | 0.05, 0.66 |
| `table-contraceptive` | 55.13, 54.90 | -0.23 ± 1.84 | 0.928, 0.910 | -1.9 ± 1.8 | 4.0, 4.9 | 0.03, 0.16 |
| `table-covid_testing` | 83.44, 84.00 | +0.55 ± 0.59 | 0.616, 0.562 | -8.7 ± 2.1 | 2.2, 1.1 | 0.11, 1.25 |
| `table-credit_data` | 78.96, 80.38 | +1.42 ± 1.50 | 0.467, 0.432 | -7.5 ± 3.0 | 1.8, 1.0 | 0.06, 0.56 |
| `table-crx` | 90.31, 88.61 | -1.70 ± 2.60 | 0.282, 0.278 | -1.5 ± 12.1 | 5.5, 4.1 | 0.02, 0.12 |
| `table-diamonds` | 50.48, 54.47 | +3.99 ± 1.70 | 1.228, 1.103 | -10.2 ± 2.3 | 2.7, 1.5 | 0.11, 0.80 |
| `table-fgl` | 69.23, 69.74 | +0.51 ± 2.02 | 0.897, 0.765 | -14.8 ± 17.3 | 15.2, 6.6 | 0.02, 0.06 |
| `table-flights` | 91.32, 91.89 | +0.57 ± 0.50 | 0.256, 0.227 | -11.6 ± 3.7 | 1.2, 0.9 | 0.19, 1.94 |
| `table-gapminder` | 52.67, 77.73 | +25.07 ± 3.96 | 1.619, 0.892 | -44.9 ± 8.3 | 6.7, 9.5 | 0.03, 1.34 |
| `table-german` | 72.89, 73.67 | +0.78 ± 2.33 | 0.529, 0.513 | -2.9 ± 3.7 | 1.7, 4.3 | 0.03, 0.19 |
| `table-gss_wages` | 58.34, 58.16 | -0.19 ± 0.44 | 1.132, 1.132 | +0.1 ± 0.2 | 1.6, 1.6 | 0.11, 0.51 |
| `table-hayes-roth` | 75.00, 77.78 | +2.78 ± 6.05 | 0.332, 0.298 | -10.1 ± 21.0 | 14.0, 10.6 | 0.01, 0.04 |
| `table-heart` | 82.72, 82.30 | -0.41 ± 5.95 | 0.424, 0.377 | -11.0 ± 18.0 | 7.7, 5.3 | 0.02, 0.07 |
| `table-hotel_rates` | 97.30, 97.81 | +0.52 ± 0.44 | 0.093, 0.072 | -22.7 ± 7.6 | 0.9, 0.3 | 0.18, 1.56 |
| `table-housevotes` | 97.14, 97.14 | +0.00 ± 0.00 | 0.098, 0.094 | -3.5 ± 10.6 | 1.4, 1.5 | 0.01, 0.05 |
| `table-hpc_data` | 76.41, 77.77 | +1.36 ± 1.46 | 0.573, 0.541 | -5.6 ± 3.0 | 2.4, 1.5 | 0.06, 0.47 |
| `table-ionosphere` | 95.91, 91.51 | -4.40 ± 4.16 | 0.221, 0.236 | +6.6 ± 27.4 | 5.3, 2.9 | 0.03, 0.23 |
| `table-iris` | 93.33, 94.07 | +0.74 ± 2.05 | 0.178, 0.102 | -42.6 ± 59.2 | 4.2, 2.6 | 0.01, 0.05 |
| `table-leaf_id_flavia` | 96.86, 97.09 | +0.23 ± 0.61 | 0.108, 0.086 | -20.3 ± 13.8 | 1.3, 0.9 | 0.14, 2.11 |
| `table-led7digit` | 70.00, 72.67 | +2.67 ± 2.76 | 1.022, 0.838 | -18.0 ± 8.2 | 6.5, 8.3 | 0.02, 0.09 |
| `table-lending_club` | 97.95, 97.93 | -0.02 ± 0.08 | 0.073, 0.074 | +1.0 ± 1.9 | 1.0, 1.0 | 0.14, 2.45 |
| `table-letter` | 86.01, 87.39 | +1.38 ± 0.58 | 0.484, 0.422 | -12.8 ± 2.8 | 1.7, 1.0 | 0.20, 2.43 |
| `table-loans_full_schema` | 51.84, 52.41 | +0.57 ± 0.81 | 1.429, 1.377 | -3.6 ± 0.8 | 4.6, 1.9 | 0.24, 1.59 |
| `table-magic` | 85.45, 86.15 | +0.71 ± 0.55 | 0.355, 0.344 | -3.1 ± 1.3 | 1.9, 1.0 | 0.21, 0.77 |
| `table-mammographic` | 81.66, 82.20 | +0.54 ± 2.15 | 0.438, 0.432 | -1.5 ± 2.2 | 2.9, 3.9 | 0.02, 0.11 |
| `table-marketing` | 33.09, 34.58 | +1.49 ± 1.06 | 1.786, 1.745 | -2.3 ± 0.7 | 2.2, 2.4 | 0.10, 0.49 |
| `table-mlb_teams` | 41.54, 41.46 | -0.08 ± 2.92 | 1.849, 1.723 | -6.8 ± 2.8 | 6.5, 2.8 | 0.11, 2.23 |
| `table-mlc_churn` | 89.38, 90.07 | +0.69 ± 0.79 | 0.289, 0.262 | -9.4 ± 4.1 | 1.2, 1.2 | 0.08, 1.11 |
| `table-monk-2` | 96.92, 100.00 | +3.08 ± 2.76 | 0.082, 0.000 | -99.4 ± 48.6 | 2.4, 0.0 | 0.01, 0.08 |
| `table-movement_libras` | 76.23, 74.38 | -1.85 ± 4.49 | 0.922, 0.823 | -10.8 ± 15.7 | 6.9, 8.8 | 0.06, 1.06 |
| `table-movies` | 71.88, 71.90 | +0.02 ± 1.41 | 0.731, 0.706 | -3.4 ± 1.7 | 5.0, 2.2 | 0.07, 0.58 |
| `table-mpg` | 68.12, 66.67 | -1.45 ± 7.49 | 0.757, 0.542 | -28.4 ± 25.4 | 15.8, 11.2 | 0.01, 0.10 |
| `table-mushroom` | 100.00, 100.00 | +0.00 ± 0.00 | 0.000, 0.000 | -2.4 ± 1.8 | 0.0, 0.0 | 0.07, 0.28 |
| `table-nycflights` | 99.68, 99.70 | +0.01 ± 0.04 | 0.013, 0.013 | -1.2 ± 2.1 | 0.1, 0.1 | 0.15, 1.95 |
| `table-olive` | 93.80, 94.19 | +0.39 ± 1.07 | 0.150, 0.154 | +2.8 ± 19.4 | 2.1, 3.1 | 0.02, 0.15 |
| `table-optdigits` | 96.92, 97.25 | +0.34 ± 0.59 | 0.100, 0.095 | -5.0 ± 11.7 | 0.5, 1.0 | 0.38, 2.65 |
| `table-penbased` | 97.87, 98.37 | +0.51 ± 0.35 | 0.069, 0.054 | -21.8 ± 12.6 | 0.1, 0.2 | 0.14, 1.77 |
| `table-phoneme` | 82.98, 82.59 | -0.39 ± 0.96 | 0.371, 0.366 | -1.4 ± 2.1 | 2.0, 0.8 | 0.07, 0.29 |
| `table-pima` | 74.89, 76.62 | +1.73 ± 3.76 | 0.507, 0.473 | -6.6 ± 5.1 | 2.4, 1.7 | 0.02, 0.11 |
| `table-planes` | 90.46, 91.11 | +0.66 ± 0.62 | 0.282, 0.232 | -17.8 ± 9.9 | 3.8, 4.5 | 0.04, 1.19 |
| `table-ring` | 95.60, 96.85 | +1.25 ± 0.67 | 0.120, 0.079 | -34.5 ± 10.6 | 0.9, 0.4 | 0.18, 1.18 |
| `table-Sacramento` | 90.01, 91.14 | +1.12 ± 2.94 | 0.240, 0.223 | -7.2 ± 16.7 | 3.8, 2.9 | 0.03, 0.57 |
| `table-saheart` | 74.58, 76.74 | +2.16 ± 4.15 | 0.502, 0.501 | -0.2 ± 4.0 | 7.4, 8.3 | 0.02, 0.09 |
| `table-satimage` | 88.14, 89.76 | +1.62 ± 1.08 | 0.337, 0.270 | -19.7 ± 6.4 | 1.2, 1.3 | 0.24, 2.07 |
| `table-segment` | 97.26, 97.21 | -0.05 ± 0.69 | 0.095, 0.086 | -9.0 ± 10.8 | 1.5, 1.1 | 0.06, 1.20 |
| `table-sonar` | 73.54, 77.78 | +4.23 ± 7.09 | 0.513, 0.496 | -3.3 ± 16.4 | 16.1, 12.4 | 0.03, 0.17 |
| `table-spambase` | 92.46, 94.18 | +1.71 ± 0.99 | 0.209, 0.163 | -22.3 ± 7.1 | 0.7, 0.6 | 0.31, 1.81 |
| `table-splice` | 94.81, 96.06 | +1.25 ± 0.84 | 0.171, 0.135 | -20.7 ± 11.9 | 1.5, 1.0 | 0.12, 0.51 |
| `table-storms` | 82.69, 82.98 | +0.28 ± 0.30 | 0.637, 0.633 | -0.7 ± 0.7 | 4.9, 5.0 | 0.28, 0.46 |
| `table-surveys` | 81.15, 81.42 | +0.27 ± 0.63 | 0.544, 0.522 | -4.1 ± 1.6 | 1.8, 0.8 | 0.10, 0.65 |
| `table-tae` | 55.80, 51.45 | -4.35 ± 7.21 | 0.995, 0.995 | +0.0 ± 10.7 | 13.7, 8.4 | 0.02, 0.04 |
| `table-texture` | 98.28, 99.76 | +1.47 ± 0.61 | 0.070, 0.008 | -88.2 ± 31.9 | 0.3, 0.1 | 0.34, 2.58 |
| `table-tic-tac-toe` | 97.34, 97.22 | -0.12 ± 0.32 | 0.112, 0.104 | -6.7 ± 18.8 | 0.5, 1.8 | 0.02, 0.09 |
| `table-titanic` | 77.76, 77.76 | +0.00 ± 0.00 | 0.506, 0.501 | -0.9 ± 1.0 | 4.5, 4.4 | 0.02, 0.13 |
| `table-twonorm` | 97.43, 97.51 | +0.08 ± 0.24 | 0.068, 0.066 | -3.2 ± 3.9 | 0.4, 0.1 | 0.20, 1.10 |
| `table-txhousing` | 60.33, 74.02 | +13.69 ± 1.89 | 1.225, 0.812 | -33.7 ± 4.7 | 4.4, 4.5 | 0.11, 2.58 |
| `table-us_contagious_diseases` | 29.73, 48.05 | +18.33 ± 2.81 | 2.127, 1.348 | -36.6 ± 4.6 | 2.1, 2.8 | 0.13, 2.00 |
| `table-vehicle` | 78.35, 83.86 | +5.51 ± 4.23 | 0.532, 0.361 | -32.1 ± 13.7 | 4.3, 3.2 | 0.03, 0.61 |
| `table-vowel` | 84.29, 86.98 | +2.69 ± 3.29 | 0.508, 0.435 | -14.3 ± 17.5 | 3.8, 3.4 | 0.03, 0.87 |
| `table-wdbc` | 93.76, 96.30 | +2.53 ± 1.92 | 0.128, 0.098 | -23.5 ± 19.7 | 2.7, 1.5 | 0.04, 0.29 |
| `table-Weather` | 96.57, 97.87 | +1.31 ± 1.05 | 0.107, 0.051 | -52.5 ± 22.7 | 0.5, 0.9 | 0.09, 1.61 |
| `table-who2` | 17.28, 17.28 | +0.00 ± 0.00 | 4.147, 4.147 | +0.0 ± 0.0 | 4.7, 4.7 | 0.25, 0.49 |
| `table-wine` | 100.00, 99.38 | -0.62 ± 1.71 | 0.046, 0.036 | -21.2 ± 62.5 | 3.9, 2.5 | 0.02, 0.07 |
| `table-wisconsin` | 98.21, 98.37 | +0.16 ± 0.96 | 0.088, 0.095 | +7.4 ± 17.0 | 2.0, 2.8 | 0.02, 0.16 |
| `catalogue` | 77.33, 77.33 | +0.00 ± 0.00 | 0.915, 0.915 | +0.0 ± 0.0 | 4.3, 4.3 | 14.64, 19.32 |
| `dense` | 24.85, 24.85 | +0.00 ± 0.00 | 4.267, 4.267 | +0.0 ± 0.0 | 3.6, 3.6 | 4.90, 7.29 |
| `digits` | 94.69, 94.69 | +0.00 ± 0.00 | 0.159, 0.159 | +0.0 ± 0.0 | 1.4, 1.4 | 0.05, 0.08 |
| `gaussian` | 80.66, 80.66 | +0.00 ± 0.00 | 0.703, 0.703 | +0.0 ± 0.0 | 1.5, 1.5 | 3.79, 6.34 |
| `long-rows` | 82.26, 82.26 | +0.00 ± 0.00 | 0.876, 0.876 | +0.0 ± 0.0 | 3.3, 3.3 | 12.69, 19.27 |
| `lopsided` | 65.27, 65.27 | +0.00 ± 0.00 | 1.471, 1.471 | +0.0 ± 0.0 | 4.8, 4.8 | 2.12, 3.05 |
| `next-word` | 15.42, 15.42 | +0.00 ± 0.00 | 6.041, 6.041 | +0.0 ± 0.0 | 4.6, 4.6 | 14.90, 27.39 |
| `overfit` | 95.50, 95.50 | +0.00 ± 0.00 | 0.296, 0.296 | +0.0 ± 0.0 | 3.5, 3.5 | 3.36, 6.10 |
| `places` | 46.35, 46.35 | +0.00 ± 0.00 | 4.055, 4.055 | +0.0 ± 0.0 | 4.2, 4.2 | 12.55, 21.92 |
| `short-rows` | 72.82, 72.82 | +0.00 ± 0.00 | 1.482, 1.482 | +0.0 ± 0.0 | 2.7, 2.7 | 22.41, 52.10 |
| `three-rows` | 30.95, 30.95 | +0.00 ± 0.00 | 6.008, 6.008 | +0.0 ± 0.0 | 6.0, 6.0 | 2.11, 5.21 |
| `uneven` | 60.98, 60.98 | +0.00 ± 0.00 | 1.756, 1.756 | +0.0 ± 0.0 | 3.9, 3.9 | 3.07, 5.73 |
| `uneven-scaled` | 62.21, 62.21 | +0.00 ± 0.00 | 1.680, 1.680 | +0.0 ± 0.0 | 4.0, 4.0 | 2.58, 5.37 |
| `wordnet` | 54.97, 54.97 | +0.00 ± 0.00 | 2.208, 2.208 | +0.0 ± 0.0 | 7.6, 7.6 | 1.81, 4.07 |
