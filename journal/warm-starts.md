# A steady warm start

## The problem

A warm start took the full step. It changed nearly as many answers as a cold start, cost more, and ended a little worse than
its parent. With a few percent of new rows it should change at most half as many, pass the gate and learn the new classes.

## The step

The parents below lacked 2% of the rows and 1% of the classes. Cells have the share of answers that changed, in percent, from
one run of two epochs. The new classes' own rows account for 0.5 to 0.9 of it.

| Share of the usual step | `places` | `wordnet` | A sixteenth of `kernel` | 1.5 million made-up titles |
|---|---|---|---|---|
| A cold start | 17.2 | 11.0 | 11.8 | 1.60 |
| 0.6 | 12.0 | 5.0 | 7.2 | 1.04 |
| 0.25 | 8.7 | 4.1 | 6.5 | 0.92 |
| About 0.1 | 4.9 | 3.2 | 6.0 | 0.77 |
| **That, with a larger step for unseen rows** | 5.7 | 4.5 | 6.2 | 0.77 |
| 0.01 | 1.7 | | 4.4 | 0.68 |

The larger steps were no more accurate. The sixteenth of `kernel` misses the half, and changes a third as many answers with
hardly any step. We think that its nearly equal files are tied. Frozen intercepts, a stronger penalty and a smaller margin did not help.

A fixed small step would fail on data that is mostly new. So the share is three times the *novelty*, and at least `(epochs / 10)^1.5`.
A model keeps no rows, so novelty is the change in the data's size, or the turnover that the classes' sizes show. Rows that are
replaced while every class keeps its size go unnoticed.

New classes take twice a cold start's step, because their rivals no longer give way. On three made-up classes of few rows, 1.75 times
raised top-1 from 22 to 27%, against a cold start's 35%. One epoch left new classes 6 to 9 points behind two on real text, so only
data of 24 million rows or more gets one.

The measuring epoch guessed a `ln Z` of 5, where the median was 0.6 on `wordnet`, so it scored only 0.6 other blocks for a row.
A guess of 3 doubles that, and gains 0.1% of log-loss.

## A chain must still learn

With the small step alone, six weeks of 3% took `places` from 42.2 to 43.0, where a cold start has 46.2. But a row that was
trained leaves weights on all its features, so a hard row whose class lacks most of them is new. Giving such rows a cold
start's step reached 44.3. In large classes the same rule gained up to a point, but raised the changed answers to 0.8 of a cold
start's, so it fades out from 64 rows a class.

`benches/learner/weeks.py`, with 3% more rows each week. Every week passed the gate.

| | Changed answers, warm and cold | Top-1, warm and cold | Processor seconds, warm and cold |
|---|---|---|---|
| `places`, week 1 | 7.3, 18.4 | 41.3, 41.3 | 3.1, 9.3 |
| `places`, week 8 | 5.7, 27.3 | 44.1, 46.3 | 5.7, 11.8 |
| `short-rows`, week 1 | 3.2, 10.0 | 71.9, 72.3 | 17.8, 24.6 |

**A chain still falls behind cold starts,** most with few rows in a class. To close the gap, a model would have to know which rows
it has seen, for example by a filter of their hashes. Each week's new classes also add a class block.

## Why it was not the default in release 0.5.0

Someone who had not written it tried changes that leave the classes' sizes alone. The job then took the small step for two epochs, and
ended with status 0. Five older tests of moved columns failed too.

| Change, on made-up rows | Top-1 with release 0.4.0 | With the small step |
|---|---|---|
| A column is added | 77.5 | 72.6 |
| Brands become codes | 77.6 | 70.9 |
| Labels are repaired | 62.8 | 58.4 |
| A matrix comes from a new encoder | 58.8 | 2.5 |

More tests of the two catalogues would each catch one such change. The rule that would end the kind is to know which rows the parent has
seen, from a sample of their lowest hashes, and no model stores one yet. So a warm start has the usual step and epochs again.

## Measuring what is new

| Design | Why not, or why |
|---|---|
| The parent's loss on the new rows | It is known only after an epoch, but the leader needs the number of epochs before. Ambiguous old rows have a high loss too |
| A sample of the lowest hashes of all rows | It gives one share. Two small classes that swap their labels would get the small step |
| **Six sums of ±1 for each class, from its rows' hashes** | The squared differences of two models' sums estimate how many rows differ, class by class, and so also in all |

Only the last was built. The sums ride in the table of labels, whose entries stayed at 32 bytes. The hash leaves the label out:
with it, renaming a third of the classes gave a full job, which failed the gate. The same rows can also need learning again, so all count as new
after another recipe, `--step`, too few epochs or another `C`.

Cells have the answers that changed, in percent, and top-1, from one run with 5% new rows. A sixth of those are in new classes.

| | `places` | `wordnet` | `function-names` | A sixteenth of `kernel` |
|---|---|---|---|---|
| The parent | 45.39 | 58.08 | 84.33 | 74.67 |
| A cold start | 17.9, 46.39 | 12.4, 58.77 | 4.5, 84.81 | 11.2, 75.59 |
| A step of three times the new share | 8.9, 46.12 | 5.6, 58.30 | 2.3, 84.66 | 6.7, 75.48 |
| That, with a cold step for unseen rows' rare features in large classes | 8.9, 46.12 | 5.8, 58.33 | 2.4, 84.69 | 6.9, 75.51 |
| That, with a third of the step | 7.1, 46.02 | 6.3, 58.29 | 2.5, 84.62 | 6.3, 75.56 |
| That, with 0.3 of the step for unseen rows, and a first `ln Z` of 1 | 5.4, 46.04 | 3.5, 58.37 | 2.2, 84.66 | 5.7, 75.53 |

We kept nearly the last: 0.35 for unseen rows, a `ln Z` of 2, and no rule for rare features. It costs 0.4 of a cold start's
processor time on the three small sets, and 0.7 on the fourth. With 3% new rows the four change 0.20, 0.28, 0.46 and 0.47 as many answers as a cold start.
**With 5% the fourth misses the half,** at 0.53. With 1% new rows and a step of 0.003 of the usual, it changed
3.3% against a cold start's 9.5. Most of those rows are lines such as `#include <linux/init.h>`, whose best classes have under 2% each. Freezing
the common features might hold them, but a chain would then never learn a drift, so we did not try it.

| Much changed data: top-1 | Warm | Cold |
|---|---|---|
| Every label of `wordnet` permuted | 57.98 | 58.64 |
| The same in 1.5 million made-up titles | 89.72 | 89.90 |
| A matrix from a new encoder | 57.74 | 56.84 |
| Every value negated, in 10,000 made-up rows | 64.3 | 66.3 |
| Two classes of device names swapped, on their own rows, in two epochs | 82.9 | 78.4 |

Ten weeks of 3% more device names ended at 78.0, against a cold start's 79.3. So a schedule now records the novelty that its small step has left
unlearnt, and what exceeds 0.05 counts as new in the next job. That reaches 78.5. Counting more of it as unlearnt reached 79.3, but one week of a rolling window
then changed 0.52 as many answers as a cold start.

**What is left.** When 2% of the labels were corrected, spread over all classes, the warm start got 55% of those rows right, and a cold start 96%. A sketch
cannot say which rows of a large class are new. That needs a filter of all the rows' hashes. A warm start that trains in full also keeps its parent's
temperature, which costs 3 to 8% of log-loss there.

## Corrected labels

A row moves each of a class's sums by 1. So if a sum has moved further than the class has grown, rows have certainly left it. Growth alone never
looks like that, even with repeated rows, which would mislead a test of the estimated variance. Such a job now trains in full.

Cells have top-1 on the rows whose labels were shuffled in the parent's data, from one run on the device names.

| Corrected | The small step | With the rule | That, with 3% new rows too | A cold start |
|---|---|---|---|---|
| 2%, or 841 rows | 57.3 | 96.3 | 96.8 | 96.4 |
| 0.5% | 54.1 | 97.7 | 97.3 | 97.3 |
| 0.1% | 69.1 | 100 | 100 | 100 |

With only 1, 3 and 5% new rows, the job still has two epochs, and changes 1.2, 1.7 and 2.4% of the answers, against a cold start's 4.5, 5.3 and 5.8.

At first any class that lost rows gave a full job. A label map that merged ten classes then failed the gate, as in release 0.5.0. So the rule leaves out
classes that are gone, and those that have changed enough to get a cold start's step of their own. That job passes.

**The cost is that a rolling window is no longer steady,** because a sketch cannot tell an expired row from a misfiled one. Moving the window by 3%
changed 2.0% of the answers, and now changes 5.7%, against a cold start's 5.9%.

**The rule misses corrections if every class that loses a row also gains several.** With 50 made-up classes that each grew from 400 rows to 420, the warm
start got 1 of 20 corrected rows right, and a cold start all. That is the known issue `corrections-hide-among-new-rows`.

## Dropping an outdated parent

Training in full did not make a warm start as good as a cold one. A row that the parent has memorised has no gradient, so it teaches a new
column nothing. Nor can it be held out, so the job cannot fit its temperature or its blend. Each patch for that had covered one kind of change.

Now such a job takes nothing from its parent. Its first epoch is idle, because the leader and users count on that epoch, and the rest
give a cold start's very weights. Cells have top-1 and log-loss, from one run each. The vectors are WordNet's embedding, beside two words of text.

| Change since the parent | Trained in full from the parent | A cold start, and now the warm one |
|---|---|---|
| A vector that 99% of the rows lacked is filled in | 42.3, 2.996 | 53.2, 2.041 |
| One that 20% lacked | 50.2, 2.318 | 53.2, 2.041 |
| The text is filled in | 51.2, 2.184 | 53.2, 2.041 |
| A vector is added, with `--epochs 3` | 44.0, 2.850 | 53.0, 2.103 |
| The vector is dropped | 27.7, 4.594 | 28.2, 4.502 |
| The encoder of a lone vector is fine-tuned | 49.7, 2.294 | 51.1, 2.152 |
| The texts of `wordnet` grow from two words to all | 55.8, 2.267 | 58.8, 1.993 |
| A fifth of the labels of `sections` are repaired | 79.4, 0.926 | 79.3, 0.834 |
| Misfiled rows of `wordnet` are deleted: top-1 on those rows | 69.0 | 90.5 |
| **A window on `wordnet` rolls by 3%** | 58.6, 2.006 | 58.3, 2.015 |

The last line is the price of the one above it, because an expired row looks like a misfiled one. That job also changes 12.1% of the answers, and not 8.4.

**Our first plan was to drop the parent whenever much is new.** But on the other half of `wordnet`, a warm start gets 56.1 and a cold start 50.9.
Hashes cannot tell other rows from edited ones. The classes' sizes can, if there are 20 different ones: editing changes none, and another draw
changes each by about its root. Halves that were split class by class pass for edited rows, and get a cold start's model. With fewer sizes the parent is kept.
Data that has only grown keeps its parent until it is eight times as large: doubling costs 0.1 to 2.2% of log-loss, and tenfold growth cost up to 2.9%.

Commit 339e0850 also dropped the parent after any change of the vector columns, and deleted the fitting of a blend in warm starts. A child with a ninth of its
parent's rows then lost 3 to 6 points. So that code is back, for a parent with twice the rows and for a part that is only lost.

### A sample of the rows

No sketch of fixed size can prove that one set is inside another. But the rows with the lowest hashes are the same in both, so new rows cannot hide the loss of one.
A catalogue now has 65,536 of them, in 512 KiB. That is exact for data of that size, and beyond it misses a share `f` of lost rows with a probability of
`exp(−65536 f)`. With about 25 corrections among the 173,458 rows of `countries`, top-1 on them rose from 37.0 to 96.3. The classes' sketches stay, because they see every row.

The larger summaries and headers made two of the simulator's tests fail, and both had found something. A client avoided a node that had only dropped a spare
copy. And a job that could never fit filled the disks twice before the leader measured it.

## New rows' rare features

A short warm start hardly learnt its new rows, least in large classes. An unseen row now gives 1.4 times a cold start's step to those of its rare features that
lack a weight, and only in its own class. The chains are eight weeks of 3%, from `weeks.py`. The last column is one week of 5%, where a cold start changes 10.1%.

| Top-1 | `places` | `maintainers` | `function-names` | Answers changed in `countries`, % |
|---|---|---|---|---|
| A cold start | 46.4 | 77.9 | 84.8 | |
| The former rule, for all features in small classes | 43.7 | 76.6 | 83.7 | 4.0 |
| That, with 2.5 times the step. It changes over half as many answers as a cold start in `wordnet-words` | 44.8 | 76.8 | 83.9 | 4.0 |
| Rare features, if 0.3 of the row lacks weights | 44.6 | 77.2 | 84.2 | 6.3 |
| If 0.5 does | 44.4 | 77.3 | 84.0 | 4.8 |
| That, with all features in small classes, at 1.05 times | 44.5 | 77.3 | 84.1 | 4.5 |
| **Rare features, if 0.6 lacks weights** | 44.3 | 77.2 | 84.0 | |

With 0.5, a sixteenth of `kernel` changed 0.52 as many answers as a cold start, and with 0.6 it changes 0.49. The branch `unseen-row-trials` has the variants.
We left out common features, because half of a dense row's values always have the wrong sign for their weights. On the new rows themselves, top-1 rose from 73 to 87 in
`wordnet`. The chain of `wordnet-words` fell from 30.0 to 29.7, at the same log-loss, where a cold start has 31.2. **Chains still end 0.7 to 2.1 points behind cold starts.**
