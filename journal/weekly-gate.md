# The weekly gate: a tolerance, and no verdict without evidence

## The luck of training

**Problem.** `compare --fail-if-worse` failed a model if the interval of a change excluded zero. That interval covers the
luck of the test rows only, and shrinks as they grow, so a large test set failed about half of the models that differed
only in their seed. Log-loss failed most often: its paired interval is narrow beside what a seed does to it.

**Measurements.** `benches/learner/gate.py --seeds 5`, with recipe 5. Half of each data set trains and half tests. A row
gives the worst change among its pairs, in points for the shares. The last two columns count the pairs that the gate fails.

WordNet, with its words and its gloss as two columns (94,000 rows):

| New model | Top-1 | Macro recall | Log-loss | Churn | Fails at 0 | Fails at 0.5 |
|---|---|---|---|---|---|---|
| Another seed | -0.24 | -0.26 | +0.0185 | 12.4% | 9 of 20 | 0 of 20 |
| 90% of the rows | -1.46 | -1.88 | +0.1216 | 19.6% | 5 of 5 | 5 of 5 |
| 75% of the rows | -3.74 | -4.76 | +0.2856 | 28.3% | 5 of 5 | 5 of 5 |
| 50% of the rows | -8.44 | -10.47 | +0.7372 | 39.5% | 5 of 5 | 5 of 5 |
| 25% of the rows | -17.22 | -20.74 | +1.5093 | 54.5% | 5 of 5 | 5 of 5 |
| Without `words` | -3.16 | -2.31 | +0.1834 | 38.5% | 5 of 5 | 5 of 5 |
| Without `gloss` | -26.64 | -24.72 | +2.3843 | 63.6% | 5 of 5 | 5 of 5 |

Place names (189,000 rows):

| New model | Top-1 | Macro recall | Log-loss | Churn | Fails at 0 | Fails at 0.5 |
|---|---|---|---|---|---|---|
| Another seed | -0.09 | -0.11 | +0.0049 | 12.2% | 7 of 20 | 0 of 20 |
| 90% of the rows | -1.66 | -1.93 | +0.1684 | 23.8% | 5 of 5 | 5 of 5 |
| 75% of the rows | -4.62 | -5.40 | +0.4964 | 34.1% | 5 of 5 | 5 of 5 |
| 50% of the rows | -10.73 | -11.81 | +1.1647 | 51.6% | 5 of 5 | 5 of 5 |
| 25% of the rows | -19.36 | -20.57 | +1.9754 | 70.9% | 5 of 5 | 5 of 5 |

Lines of Linux's source, a sample of the first two parts:

| New model | Top-1 | Macro recall | Log-loss | Churn | Fails at 0 | Fails at 0.5 |
|---|---|---|---|---|---|---|
| Another seed | -0.04 | -0.09 | +0.0019 | 5.6% | 4 of 20 | 0 of 20 |
| 90% of the rows | -0.63 | -1.25 | +0.0464 | 9.5% | 5 of 5 | 5 of 5 |
| 75% of the rows | -1.64 | -3.29 | +0.1256 | 12.5% | 5 of 5 | 5 of 5 |
| 50% of the rows | -4.19 | -7.62 | +0.3175 | 18.5% | 5 of 5 | 5 of 5 |
| 25% of the rows | -9.12 | -15.15 | +0.7101 | 27.0% | 5 of 5 | 5 of 5 |

`synth --listings`, 600,000 rows in 1,000 classes, with `--ngrams 2`. The brand adds nothing to the title here:

| New model | Top-1 | Macro recall | Log-loss | Churn | Fails at 0 | Fails at 0.5 |
|---|---|---|---|---|---|---|
| Another seed | -0.02 | -0.53 | +0.0140 | 0.7% | 9 of 20 | 0 of 20 |
| 90% of the rows | -0.09 | -0.66 | +0.0118 | 1.4% | 5 of 5 | 0 of 5 |
| 75% of the rows | -0.11 | -1.04 | +0.0086 | 1.8% | 5 of 5 | 0 of 5 |
| 50% of the rows | -0.36 | -5.36 | +0.0290 | 2.6% | 5 of 5 | 5 of 5 |
| 25% of the rows | -0.60 | -11.88 | +0.0411 | 3.4% | 5 of 5 | 5 of 5 |
| Without `title` | -58.69 | -73.13 | +2.7884 | 67.2% | 5 of 5 | 5 of 5 |
| Without `brand` | +0.09 | +1.37 | -0.0003 | 1.5% | 0 of 5 | 0 of 5 |

With recipe 6 and four seeds, WordNet and the place names gave the same verdicts: none of 24 pairs of seeds failed, and every
model that lacked rows or a column did. But a seed moved the log-loss of the place names by 0.0278, of the 0.04 allowed. Measure
again when the recipe changes.

**Options.**

- *Require the estimate to pass the tolerance, and the interval only to exclude zero.* It is keener on small test sets. But
  one pair of seeds on the listings changed macro recall by −0.53 ± 0.32, which it would fail.
- *Require the whole interval to pass the tolerance.* Chosen. With a tolerance of 0 it is the former gate.
- *Estimate each model's noise by training it again.* Not tried: it doubles the cost of a retrain.

**One unit.** The first idea was a point for 0.01 of log-loss, or 1% of the probability. But a seed moves log-loss by up to
0.0185 and top-1 by only 0.24, so the default would have had to be 2 points. When real text loses rows or a column, a point
of top-1 goes with 0.06 to 0.11 of log-loss, so a point is 0.08.

**Cost.** A loss under half a point, plus the interval, passes. On the listings, which are easy, so does a quarter of the rows lost.

**Churn.** A seed alone changes from 1 to 12% of the answers, so no default limit would suit, and `--max-churn` has none.

## Rows that cannot show the old model

**Problem.** A matrix has the new model's columns, so the old model was scored without those that the new one lacks. An
[estimate of the usual turnover of words](bugs/compare-blinds-the-old-model.md) decided whether that mattered. It missed a few
features that did, and refused a week that had only gained a footer. No statistic of the training rows says what a feature is
worth on test rows that do not have it, so the estimate is deleted.

**Choice.** With names, one lost feature is enough for `compare` to say that it cannot tell, and `--old-data` gives the old
model its own rows. An error was considered in place of the report, but it would break every script that only prints the
comparison of two fitted vectorisers. A script that looks only at `test.worse` must not pass either, so that then lists the
metrics that may be worse.

Without names, a file does not say how wide it is, and words do go out of use. A feature is lost only if the new model and
all the test rows lack it, and it is a dense column or lies past their last index, as it does when any column is dropped
from a matrix. That costs another reading of the test rows, but only if the old model has such a feature.

## Rare labels

A label none of whose rows had changed added nothing to the interval of macro recall. Pseudo-counts for every label would
widen it far too much if there are thousands of small labels. So there are two in all, shared out in proportion to each
label's `1 / rows²`. The unit tests find the truth in at least 94% of test sets with a rare label, and in 93 to 97% with
even labels. An [earlier attempt](bugs/macro-recall-interval-is-wrong.md) also widened the gate's test, so that one rare
label hid the collapse of another. The verdict therefore keeps the interval of the rows that changed.

## A lost class

**Problem.** Of WordNet's 300 largest classes, the 10th, 15th, 20th or 31st could be left out of training, and the gate passed.
One class is a third of a point of macro recall, and the log-loss leaves out its rows.

**Choice.** Each class is judged too. If it is gone, ten right answers of the old model are enough. If it is still there, it
must have lost three quarters of them, and a sign test must rule out the luck of the rows among all the classes judged. Rows
that went back to another class count against the loss, because a seed decides between two classes with the same rows. A class
with under a tenth of the mean label's test rows is exempt, or a large test set would fail every week for its long tail.

**Measurements.** All four of those models now fail. With `gate.py --seeds 4 -- --ngrams 1`, none of 12 pairs of seeds fails on
each of those 300 classes, all of WordNet, and the place names. The constants were chosen by reasoning, and not tuned.

## New classes could excuse a loss

**Problem.** In the case `new-categories-let-a-worse-model-pass`, top-1 on the old classes fell from 97.3% to 94.3%, and the gate passed. Top-1 over all rows rises with the new classes. And a rise
in log-loss is excused by what the new model gives to its new labels, up to 1 for each of their rows, since that is what a split costs. A model that gives old rows to new classes had all of that excused.

**Rules.** Each is added to the former gate.

- *Old rows:* judge top-1 on the rows whose label both models have.
- *Old classes:* the same, with the new model's best answer among the old classes.
- *Loss ×k:* excuse less log-loss. If the new classes have the share `m` of one of their own rows, it stands for `−(1 − m) ln(1 − m) / m`, and `k` times that is allowed.
- *Top-1 ×k:* as *old rows*, but excuse rows that a new class has taken. If such a row of a new class gives `p` to the old model's answer, it stands for `p / m` of them, and `k` times that is allowed.

**Measurements.** `benches/learner/new_classes.py`: 100 weeks of made-up rows or WordNet's, with 2,000 to 12,000 test rows. A spoilt model has lost words or rows of the old classes, or has some filed under a new one. It counts if it is 2 points behind the sound one
on the old classes' rows. The rule was chosen on the first 100 seeds, and these are the next 100. The cells count wrong verdicts, and the program's own were within one of its column.

| | Of | Former gate | Old rows | Old classes | Loss ×1 | Loss ×2 | Top-1 ×1 | **Top-1 ×2** | Top-1 ×3 |
|---|---|---|---|---|---|---|---|---|---|
| Spoilt, and passed | 717 | 162 | 12 | 160 | 96 | 138 | 34 | **83** | 104 |
| Sound, nothing new | 100 | 0 | 0 | 0 | 0 | 0 | 0 | **0** | 0 |
| Sound, a split | 100 | 0 | 3 | 0 | 0 | 0 | 0 | **0** | 0 |
| Sound, a new department | 100 | 3 | 49 | 3 | 3 | 3 | 4 | **3** | 3 |
| The same, with half of its test rows | 100 | 3 | 49 | 3 | 28 | 4 | 29 | **4** | 3 |
| The same, with a fifth | 100 | 33 | 49 | 33 | 46 | 40 | 45 | **38** | 35 |
| A split that the rows do not show | 100 | 79 | 94 | 79 | 82 | 80 | 91 | **86** | 79 |

**Choice.** Top-1 ×2. It halves the false passes, and stops the case. *Old rows* stops half of all sound departments, and ×1 nearly a third as soon as the test rows have fewer new ones than training had. *Old classes* was the
first guess, and gains nothing: the damage is in the rows that go to new classes.

**What remains.** One spoilt model in nine still passes. A sound department costs the old classes more than the tolerance in half of these weeks, and the gate has no sound model to compare with. The report now
shows the old classes' top-1, and `--skip-label` on the new labels makes the gate excuse none of its fall. A split by chance makes top-1 truly worse, and needs its label map, as before.

Two tests of forgotten merges had a model that was 7 points worse on the old classes, and wanted it to pass once the merge was undone. Its fault is now in the merged class, where only the forgotten map shows it.

**A year.** `ROTAMAX_WEEKS=52` runs the manual's function on a cluster while 12 classes grow to 50, in `test_weekly.py`. The 15 spoilt weeks had lost 4.4 to 5.8 points on the old classes, and were stopped. The 36 sound ones passed, of which 15 had new classes.

## No slack for new classes

**Problem.** The slack of 2 let eight models pass that had lost 7 points on the old classes. It was there for test rows that have fewer of the new classes than training had, and still called a third of
those weeks worse. Both errors come from guessing a ratio that the model has recorded: its catalogue counts each class's rows.

**Two meanings.** New classes that are commoner in training than in the test rows may only be newer than those rows. Or rows of old classes were filed under them. Both raise the new classes' odds, and
both cost the old classes, so the gate asks.

**Options.** On 60 weeks of `new_classes.py`'s kind, with release 0.12.0's models, and each rule added to its gate. `z` is how many standard deviations rarer the new classes are in the test rows.

| Stop if the old classes' fall is beyond | Spoilt passed, of 574 | Sound departments stopped, of 60 | With half of their test rows |
|---|---|---|---|
| Twice what is expected (0.12.0) | 70 | 0 | 0 |
| What is expected, scaled by the two odds | 42 | 0 | 0 |
| What is expected | 32 | 0 | 10 |
| That, or nothing if `z` > 3 | 21 | 0 | 22 |
| That, or nothing if `z` > 2.5 | 19 | 0 | 22 |
| That, or nothing if `z` > 1.96 | 17 | 1 | 22 |
| That, or half of it if `z` > 1.96 | 24 | 0 | 18 |

**Choice.** The expected loss is excused once. If the shares clearly differ it is scaled, and a fall that only the scaling explains gives status 2. `z` > 1.96 was built first. It asked about a sound week with
25.7% against 24.4%, and would ask about any difference in millions of rows. So the shares must differ by the tolerance too, as every other change must. Class weights scale the excuse without a question, since the user gave them.

**The log-loss.** Three of 100 sound departments were still called worse, and seven with balanced classes, nearly all by their log-loss. Its excuse counted only the new classes among a row's five best. The rest of
the probability is now shared evenly among the other classes. On the 60 weeks that passed no more spoilt models, and the closest sound one went from 0.0003 under its limit to 0.04.

## A pass needs proof

**Problem.** A model passed unless the rows showed it to be worse, so fewer rows made passing easier. A fall of 11 points passed six times in ten on 25 rows.

**Choice.** The rows must rule out a loss of 5 points of top-1, with 95% confidence on that side. The printed interval will not do, because it has no width if no row has changed. Tango's score test needs 52
rows even then. Macro recall needs no proof, since one rare label would always leave it open. A tolerance above 2.5 raises the loss to twice itself, so a pipeline with few rows needs no new option.

With new classes, the old classes' rows must give that proof too. At first their excuse only moved the bound. That stopped a sound split on 600 rows, because the 127 rows that were taken, and excused, still counted as
doubt. They now count as unchanged.

**Small classes.** The exemption of classes with under a tenth of the mean label's rows is gone. More rows of other classes should never excuse a loss.

## Both rules, on weeks that had no part in the choice

`new_classes.py --weeks 100 --first-seed 2000`, once with each program. Each trains its own models. The rules were chosen on seeds 0 to 59, and mended on 1000 to 1099. Cells count the models that passed, were called worse, and got status 2.

| Models | Of | 0.12.0 | Now |
|---|---|---|---|
| Sound, nothing new | 100 | 100, 0, 0 | 100, 0, 0 |
| Sound, a new department | 100 | 98, 1, 1 | 100, 0, 0 |
| The same, with balanced classes | 100 | 92, 7, 1 | 100, 0, 0 |
| The same, with twice its share of the test rows | 100 | 100, 0, 0 | 99, 1, 0 |
| The same, with half of its test rows | 100 | 96, 3, 1 | 42, 0, 58 |
| The same, with a fifth | 100 | 56, 42, 2 | 42, 0, 58 |
| Sound, a split, with any of those test rows | 400 | 400, 0, 0 | 400, 0, 0 |
| A split that the rows do not show, without its map | 100 | 26, 74, 0 | 18, 82, 0 |
| Sound, on 25 test rows | 100 | 100, 0, 0 | 10, 0, 90 |
| On 100 | 100 | 98, 1, 1 | 67, 1, 32 |
| On 300 | 100 | 100, 0, 0 | 99, 0, 1 |
| On 1,000 | 100 | 99, 0, 1 | 99, 0, 1 |
| Spoilt by 2 points or more, with new classes | 971 | **99**, 871, 1 | **34**, 897, 40 |
| The same, with nothing new | 143 | 0, 143, 0 | 0, 143, 0 |
| Spoilt by 5 points or more, on 25 test rows | 77 | **45**, 29, 3 | **1**, 28, 48 |
| On 100 | 77 | 8, 68, 1 | 2, 65, 10 |
| On 300 | 77 | 0, 77, 0 | 0, 77, 0 |

**What remains.** One spoilt model in 29 still passes. Of the 34, 28 are in splits without a label map, and the gate has no sound model to compare them with. The price is the question: over half of the sound departments whose test rows
lag behind are now stopped until they get other rows.

## Rows that new classes take

**Problem.** Before a split, the old model's classes are too wide, and take rows from their neighbours. So even a spoilt model puts some rows right, and those hid the rows that its new classes took.

**Options.** On seeds 3000 to 3149 of `new_classes.py`'s weeks with new classes, the gate passed 297 sound splits and departments, and 37 of 1,221 spoilt models. Each rule was added to it, and worked out from the
models' five best answers.

| Also stop if | Of the 37 spoilt | Of the 297 sound |
|---|---|---|
| The old classes' fall, less its excuse, is beyond the tolerance, whatever its interval | 20 | 16 |
| The rows cannot rule out a loss of 2 points beyond the excuse | 10 | 5 |
| The fall is beyond an excuse that is limited for each old class | 1 | 2 |
| Top-1 is worse once each new class is joined to the old model's usual answer for it | 1 | 0 |
| The old classes are worse than in an old model whose wide classes are made less likely | 7 | 1 |
| The old classes have fallen, and more rows are taken than expected, beyond the tolerance and luck | 25 | 5 |
| **The same, with 1.25 times what is expected** | **16** | **0** |

Joining the classes was the first guess, and gains next to nothing: by that measure most of these models are as good as the old one. A stricter proof stops sound weeks, whose excuse is only an estimate.

**Choice.** The last rule, with status 2, since the model may be no worse than the old one. Sound splits lose 1.23 times what is expected in the median, and departments 1.10. An exact variance would have stopped 19, but needs
another field in the counts that nodes store.

**On weeks that had no part in the choice.** `new_classes.py --weeks 100 --first-seed 5000`. Both gates judged the same models, and the cells count those that passed.

| Models | Of | Before | Now |
|---|---|---|---|
| Spoilt by 2 points or more, with new classes | 956 | **29** | **19** |
| Those of them in splits | 320 | 25 | 15 |
| Sound, a new department | 100 | 100 | 99 |
| The same, with balanced classes or twice its share of the test rows | 200 | 200 | 200 |
| The same, with a half or a fifth of its test rows | 200 | 102 | 102 |
| Sound, a split, with any test rows | 400 | 400 | 400 |
| A split that the rows do not show, without its map | 100 | 16 | 13 |

**What remains.** One spoilt model in 50 passes. It is behind a sound model that the gate never sees, and hardly behind the old one.

## Exact rules of release 0.11.0

- A class that is split off takes probability from the rest, so what the new model's own classes take is also allowed, up to 1 in
  the sum for each of their rows.
- The interval of macro recall allows for labels with few test rows, but its verdict rests on the rows that changed, so that a
  rare label cannot hide the collapse of another.
- Without feature names, a feature counts as lost if the new model and the rows both lack it, and it was a dense column or lies
  past their last index.
- A label map may be missing. The new model lacks classes of the old one, and would be worse if each had been renamed to the label
  that most of its answers have. Or the new model and the rows have a label that the old model's map has retired, and the new
  model lacks its new name.
- If the comparison leaves out some of its renames, the rows are also judged with them, and the new model must pass both ways.
- The rows cannot tell if there are under ten, or if neither model does better on them than by chance. A long tail of new labels
  is allowed, if hundreds of other rows remain.
