# A gate by segment

**Problem.** A brand of 10,000 training rows fell from 100% to 0%, and the gate passed, since it was under half a point of every mean. But a gate
that tests thousands of segments must not stop a model for its seed.

**Measurements.** Four seeds, so 12 ordered pairs, on WordNet, Debian's maintainers and the place names, with half of the rows for testing. The
rows were divided in five ways: by first word, last word, first letter, label and whole text, which gave 55 to 59,187 segments. Each rule is a sign
test on the rows that changed, with 1% shared among the segments.

| Rule | Of 180 comparisons, stopped |
|---|---|
| The fall is beyond the tolerance | 1: a label of 1,313 rows, with 51 broken and 17 fixed |
| The fall is beyond 5 points | 0 |
| Beyond the tolerance, and the probability of the rows' labels fell by over 5% | 0. In that label it fell by 1.8% |

**Choice.** The third. The rows of a segment are alike, so they are no independent sample of the luck of training: one near tie that tips takes many
with it. Top-1 cannot tell that from a loss, but the probabilities can. For the same reason they must have fallen by a third as much as top-1, so that 200
copies of one row that go from 0.52 to 0.47 stop nothing. That third was chosen by reasoning.

The rule for [lost classes](weekly-gate.md#a-lost-class) was not used, since it needs a loss of three quarters, and a large brand that loses a tenth matters.

By the label itself, the rule is too keen on small tables: on five real ones it stopped 9 of 70 pairs that differed in the seed or in 3% of the rows, and none of 140
by a feature or a random column. Classes trade rows, so a label's segment is now credited with the other labels' rows that its class has given back, as a lost class is.
On 14 real tables that took the sound pairs that were stopped from 15 of 168 to 1, which is stopped without `--by` too.

**Sharing the 1%.** Bonferroni's correction over 3,000 segments needs 19 broken rows. Tarone's counts only the segments with enough changed rows to raise
an alarm, which were 1 to 31 here. So a brand of 7 to 12 test rows that is wholly lost is still seen. One with under 7 never is.

## Small segments

That is a limit of chance. Six rows that all go wrong have a chance of 1 in 64 if the models are equal, which is over the 1% that all the segments share. Could the
rule be keener all the same? WordNet's 37,194 test nouns, labelled by topic and divided by concept, make 12,223 segments, of which 94% have under seven right answers. Four sound models,
which differ in their seed and in 3% of their rows, make 12 pairs:

| Right answers that a segment had, and lost all of | 1 | 2 | 3 | 4 | 5 or more |
|---|---|---|---|---|---|
| Segments, in all the pairs | 1,972 | 55 | 1 | 2 | 0 |
| Pairs with such a segment | 12 | 12 | 1 | 2 | 0 |

So stopping for four rows would have stopped a sixth of the sound pairs. Five and six did not occur here, but rows of one brand are more alike than those of one concept, and one tie can tip them all.
The rule stays. Each segment now says whether it is `too_small` for any loss to count, and the report says how many are. More test rows mend that, or a coarser column.
