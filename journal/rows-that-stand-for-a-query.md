# Fitting only on rows that stand for a query

## The problem

A temperature, a penalty or a doubt is fitted on held-out rows, and is right only if queries are like those. Two kinds of held-out row were not.

- **A row whose class had lost its other rows.** Rows are held out in groups, and one seller may have most of a class. Answers were up to 39 points too unsure.
- **A row with gaps, when the query is whole.** In correlated columns a gap leaves the scores far off, and a few such rows flattened every answer.

## Starved classes

A held-out row counts if at least 40% of its class's other rows are learnt. The rows that do not count stay held out. Training them would show the model their
seller, whose rows in other classes would then no longer be new.

A trial's fold knows all its rows. An example block has only a random part of each class, and most of a million classes have no other row in it. We weighed four ways to know more:

| Way | Why not, or why |
|---|---|
| Ingest samples each class's groups | It takes 56 bytes a class in every summary, and cannot cover the groups that are guessed later. |
| Each class block counts its held-out rows in the first lap | It is exact, but changes the block's header and the combining of split laps. |
| A trial lists the starved classes | Every job would need a trial, and its sample is no larger than one block. |
| **The block judges by its own rows** | It needs no new format. |

Only the last was built. A block asks for learnt rows of a class only where groups are seen to matter: if two of the class's held-out rows share a group, or if over a 16th of the classes
with two rows have both in one group. So data without groups keeps its bits.

**What is left.** If every class has just one seller, no row counts, and the job keeps its fixed calibration. With 1,000 such classes that was 32 points too unsure.
Drawing rows alone would have suited that data, whose sellers did not differ. But no row shows whether they do, and too sure an answer does more harm.
In data of far more classes than a block has rows, starved classes in the tail go unnoticed if the larger ones have many sellers.

## Whole rows

Fitting on whole rows alone fails where there are none: with 60 columns and 8% of the cells empty, one row in 150 is whole. So the real held-out rows first get one factor for each column
that they lack, and the calibration is fitted on the result. That is done only if the factors gain more than chance would, so other tables keep their calibration. The doubts are fitted afterwards.
A job that takes steps measures each held-out row with its doubts, as the scorer would.

Cells have top-1 and the stated probability, from one run each. The columns share a level, whose spread is eight times their noise unless it is given.

| Classes, columns, empty cells, rows | Whole rows: 0.12.0 | Now | Rows like the training rows: 0.12.0 | Now |
|---|---|---|---|---|
| 40, 10, 5%, 8,000 | 74, 39 | 74, 73 | 58, 30 | 58, 50 |
| The same with 100,000 rows | 74, 41 | 74, 75 | 59, 32 | 59, 50 |
| 300, 10, 5%, 20,000 | 36, 12 | 36, 34 | 27, 9 | 27, 22 |
| 5, 6, 5%, 1,500, solved | 79, 54 | 79, 75 | 72, 50 | 72, 66 |
| 40, 10, 30%, 8,000, solved | 33, 6 | 33, 25 | 14, 6 | 14, 9 |
| 40, 60, 8%, 8,000 | 87, 27 | 87, 65 | 45, 22 | 45, 31 |
| 40, 10, 1%, 8,000, a level of 20 | 75, 66 | 75, 73 | 70, 60 | 70, 67 |
| 40, 10, 5%, 8,000, no level | 83, 80 | 83, 80 | 79, 77 | 79, 77 |

No log-loss rose. With hardly any whole rows the first gap costs far more than the factors suppose, and 22 points are left. A table of over 4,096 classes has no trial of gaps, and is as it was.
So are numbers beside a text or a vector, whose gaps have no doubts: whole rows were 71% right at a stated 37%. Calibrating for whole rows there would only make the others too sure.
