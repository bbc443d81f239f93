# Trials on held-out rows, and the power of the weights

## The problem

Recipe 10 *lifted* light rows: early in a job they were learnt as fully as typical ones, and later by their true weights. That kept what only
light rows teach. But what they taught wrongly was never unlearnt. Three bugs came from it: `lifted-rows-are-not-unlearnt`,
`many-weightless-rows-outvote-the-heavy-ones` and `half-the-rows-at-a-hundredth-spoil-a-text`. Two earlier fixes had tuned which rows to lift, from
a histogram of the weights. No histogram can tell outdated rows from sound ones, so the guess is replaced by a measurement.

## The design

`MakeSchedule` first reads the data's first example blocks, which are a draw by the rows' hashes. It runs the ordinary job on four fifths of up
to 65,536 rows and a million non-zeros, with the weights to the powers 1, ½ and 0. The last fifth judges, by its true weights. Small data has up to five folds.
A lower power must gain one standard error, row by row. A candidate is anything that gives class blocks, so the same code can judge other choices.

- **The result is in the schedule,** so no new object, record or step had to be made safe. But a lost schedule now needs those example blocks.
- **The sample is not thinned by class.** That would keep the rows in a class as they are in all the data. But a row whose outdated label is kept
  and whose true one is not would look harmless. This was reasoned, and not measured.
- **Equal rows with different labels are held out apart.** Otherwise weights that are counts, or that mark corrections, would seem to decide nothing.
- **A small sample flatters light rows,** because it is starved of data. So the gain of the power 0 is multiplied by the fourth root of the sample's share of the rows.
  With the square root, 200,000 rows with log-normal weights ended 1.4 points behind release 0.9.0 in two seeds of three.
- **With over 65,536 classes there is no trial,** and the power is ½. Below, the power 1 loses up to 26 points when it is wrong.

## Measurements

Top-1 from one run each, with words alone as the features. Each cell has release 0.9.0, then no lift at the power 1, then the chosen power.

| Weights | Debian sections, 53,973 rows | WordNet, 84,768 rows | 3,000 embeddings | `satimage` |
|---|---|---|---|---|
| 80% outdated, at 1e-6 | 56.7, 67.4, 70.0 at 0.5 | 20.7, 36.7, 37.3 at 0.5 | 42.3, 51.1, 51.7 at 0.5 | 85.9, 85.8, 85.8 at 1 |
| Half outdated, at 0.01 | 70.4, 71.9, 71.9 at 1 | 43.7, 47.5, 47.5 at 0.5 | 53.0, 54.8, 54.6 at 0.5 | 84.9, 86.7, 86.7 at 1 |
| Half at 0.01, in which a tenth of the classes have drifted | 74.3, 73.8, 75.2 at 0.5 | 52.8, 48.6, 52.4 at 0 | 58.6, 57.6, 57.4 at 0 | 88.4, 88.0, 88.0 at 1 |
| Half sound, at 0.01 | 76.7, 75.2, 77.6 at 0 | 53.7, 48.9, 55.2 at 0 | 60.1, 58.3, 61.5 at 0 | 88.2, 86.9, 87.7 at 0.5 |
| Sound, decaying to e⁻²⁰ | 71.7, 68.9, 78.1 at 0 | 50.8, 29.9, 55.4 at 0 | 55.6, 50.0, 61.6 at 0 | 88.1, 87.1, 87.1 at 0.5 |
| Sound, log-normal of spread 2 | 74.5, 69.7, 77.8 at 0 | 53.3, 29.5, 55.0 at 0 | 59.0, 52.0, 60.8 at 0.5 | 87.4, 86.6, 88.0 at 0.5 |

The trial makes these jobs two to seven times as long, which is at most eight seconds more. It does not grow with the data.

## What failed

- Without the lift, the former rule for weights that go by class left two light classes beside four of weight 300 at 79.99%, where a test asks for 80%.
  That rule moved only part of the way to the light weight, because heavy classes undid what lifted ones had learnt. It now goes all the way, as label weights do.
- If a tenth of the classes have drifted, no single power is right for all. The trial then ends up to 1.2 points behind the lift.

## What went

Five rules: the lift in both kernels, its fall over the job, the light quantile, the search for a gap in the histogram, and the share of rows that is
enough to teach a model. Four constants: `FALL_OF_LIFT`, `LIGHT_SHARE`, `SUFFICIENT_SHARES` and `ROWS_THAT_A_WEIGHT_FITS`. `ODD_SHARE` is new. So are the
trials' bounds on their sample and their memory, which were not tuned. `SWITCHED_OFF` and `STEPS_TO_SPARE_PER_ROW` stay, for weights that go by class:
held-out rows count by their true weights, so they say almost nothing of a light class.
