# Joining the parts of a lap, when a class is rare

## The problem

In a table of 200,000 rows, a refund was zero except in 100 rows, and exactly those had a rare label. Its recall was 0%, and
100% with whole laps. There were two causes.

1. All the bins of a number column count as equally common. So a bin that one row had was taken for a common feature, and the
   one part that met it had its change divided by the number of parts.
2. Any other feature got at most the largest change of one part. A part that has one or two rows of a class moves the class's
   weights by one or two steps, and the penalty takes those back. Words and numbered features failed in this way.

## What was tried

Cells have the recall of the rare class on 1,000 new rows, from one run. The made-up sets have 600,000 rows, of which 40 are
rare, and 24 parts. The last three columns are guards, with top-1 on sets of 600,000 rows.

| Rule | A word | A sparse flag | A flag beside dense columns | Codes, 10 classes | Codes, 60 classes | Linux by top folder |
|---|---|---|---|---|---|---|
| Release 0.3.0, whole laps | 97 | 90 | 95 | | 66.2 | 84.8 |
| Release 0.3.0 | 0 | 0 | 0 | | 66.1 | 84.5 |
| The mean over only the parts that met a common feature | 0 | 0 | 0 | 36.7 | 66.1 | 84.5 |
| And adding up 16 rows' changes, for every weight whose parts agree | 86 | 66 | 97 | 22.2 | 60.0 | 80.6 |
| The same, only for classes with few rows in a part | 96 | 49 | 99 | 36.7 | 66.0 | 84.5 |
| A multiple of the largest change, for their uncommon features | 100 | 99 | 100 | | 66.2 | 84.5 |
| 32 rows' changes, for their uncommon features | 100 | 99 | 100 | 36.7 | 65.9 | 84.5 |
| **The same, with the variance judged from the largest change,** and another shuffle | 100 | 99 | 100 | | 65.9 | 84.5 |

- The mean over the parts that met a feature was enough for the refund alone.
- Adding up common features made a rare class memorise its rows through them, so the flag was learnt less.
- A multiple of the largest change needs no sum of squares, but nothing limits it when every part has reached the optimum.
  Applied to dense columns it diverged, to a log-loss of thousands. It also left the macro recall on Linux at 34.7, which the
  chosen rule raises from 34.6 to 37.8. Whole laps have 44.6.
- Adding up 128 rows overshot where the feature gives the class only 60% of the time: the log-loss of those rows went from 1.2 to 3.2.
- A class first counted as rare if it had few rows in a part. With `--part-rows 200` every class did, and two real tables lost 1.9
  points. So a part counts as having at least 25,000 rows.
- A sum of squares gave the variance exactly, but took 128 more bytes for each feature, which admission counts.
- A class block of its own for rare classes would be exact, but its lap could not be split, and a dense job would wait for it.

## The cost, and what is left

The made-up codes of 60 classes lose about 0.2 points. Jobs with no split lap are not affected.

A rare class that only dense columns mark still gets the mean. With 40 rows in 600,000, its recall is 87% against 97% with whole
laps if one column marks it, and 73% against 90% if ten do so together.

## Parts that happen to have equally many rows

A tester tried a category that marks about 60 of 150,000 rows, beside five number columns. That makes six parts. With so few, the rare rows
are often dealt almost evenly, and the rule took the parts' agreement for a sign of many rows. But a class cannot have more rows behind a
weight than it has, so the estimate is now capped at that. Recall of the rare class on five tables, with seeds 0, 1 and 2:

| | Table 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Without the cap | 95, 81, 99 | 3, 73, 1 | 96, 48, 95 | 45, 66, 57 | 100, 97, 100 |
| With it | 97, 88, 99 | 57, 73, 59 | 96, 90, 96 | 66, 71, 62 | 100, 100, 100 |
| Whole laps, seed 0 | 66 | 73 | 74 | 72 | 96 |

Top-1 on 600,000 lines of Linux went from 84.68 to 84.71 by top folder, and from 71.06 to 71.04 by the first two folders. WordNet's did not change.

## Exact rules of release 0.11.0

- With split laps, a class of a few dozen rows that only dense numbered columns mark is learnt less well. A `part_rows` over the
  number of rows avoids that. With a `C` of your own, the penalty means in a split lap what it does in a whole one.
