# Labels that were numbered afresh

**Problem.** If labels are ids from an encoder that is fitted each week, the old model is wrong on every row of a class whose id has moved, and a far
worse model passes the gate. Three fixes inferred a move from counts and from the distances between ids, with five constants
([1](bugs/gate-passes-a-bad-model-after-ids-shift.md), [2](bugs/gate-misses-a-shift-among-tiny-classes.md),
[3](bugs/gate-misses-ids-shifted-by-many-new-classes.md)). They still missed under ten small classes, ids that move both ways, and any shuffle.

**Options.** Only the last was built.

- *Record a sketch of each class's rows in the model.* It is a fact, but only for rows that both weeks share, and old models lack it.
- *Match answers to labels by counts, for both models.* With one or two test rows a class, a model that guesses would match about half of its
  rows, which hides the difference that the gate must see.
- *Measure it with the old model's probabilities.* A class that is confused with its neighbour gives the true label a fair probability, and one whose id has
  moved gives it almost none. So a move gains the sum of those log-ratios, less what it spoils, and a set of moves is accepted if it gains more than
  it costs to name: `ln(labels choose moves) + moves · ln(classes)`. It has no constant, and does not read the labels' spelling.

Rows on which both models give the same wrong answer count for nothing, so a model passes against itself. As before, the gate says that it cannot
tell only if the new model is worse under the moves.

**Measurements.** In the three weeks of `gate-misses-a-few-small-classes-renumbered`, 0.9.0 passes the worse model in all, and this in none. The seven
earlier cases about ids and splits stay right. On WordNet, Debian's maintainers and the place names, with 1,500 and with 29,000 to 60,000 test rows,
none of 24 pairs of seeds and none of 6 better models was stopped.

**Weak classes.** On real tables, 5 of 60 renumberings let a model pass that is stopped with the same labels. Their classes
are seldom the old model's answer, or it is unsure of them, so no move is seen, while its log-loss is still spoilt. Also crediting an accepted move with the rows
to which both models give one wrong label mended none of the five, and was dropped.

Release 0.11.0 also sums the old model's five best probabilities over each label's rows. If the labels are as they were, a class's probability on another label's rows is at most the mean of what the two have on
their own, so only the excess over their sum counts as evidence. The log-loss is now judged under the moves too, by its mean alone. That stops `gate-misses-renumbered-weak-classes`.
Taking only these new moves was worse: on 14 real tables it passed 3 of 100 renumberings of worse models, where 0.10.0 passed 1. So both sets of moves are judged, and then it passes the same one, in which two neighbouring grades of `diamonds` swap. Both builds stop 3 of 70 sound models with renumbered labels. The five earlier misses
were not kept, and could not be tried again.

**Neighbours that exchange their labels.** The miss above was of a kind that is easy to make: on 20 real tables, we exchanged each of the three pairs of classes that the old model confuses most, and mixed
their labels up for the new model. Of the 48 new models that the gate stops with unchanged labels, 0.11.0 passed 10. The earlier evidence counts only the rows that speak for a move. With up to 256 classes, the gate now also
takes the whole likelihood of the rows under the old model, with two classes exchanged and without. It then passes none of the 48. It stops 35 of 60 sound models with exchanged labels, where 0.11.0 stopped 33, and
none with unchanged labels.

**Limit.** A few moved classes with one test row each can stay under the cost of naming them. They then handicap the old model by only those rows.
