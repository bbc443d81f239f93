# Choosing the threshold for a precision

**Problem.** `evaluate` names the `--min-probability` that gives 90, 95 or 99% precision, and that must hold on new rows.
The first rule (2db02e0) took the lowest threshold whose precision on the test rows reached the target. The weekly example showed its flaw at
once: it promised 99% on listings of which about 7% are mislabelled, because the three surest rows happened to be right.

**Options.** Each rule was tried on 17 sets of real text, with 419 to 20,000 test rows and single words as features. Each set was halved at random 40 times.
The threshold came from one half and was applied to the other. A *miss* is a precision more than two standard errors under the target, which chance
alone would give about 2.5% of the time. Coverage is the mean over all trials, and is zero where a rule found no threshold.

| Rule | Misses at 90, 95 and 99% | Mean precision delivered | Mean coverage |
|---|---|---|---|
| The lowest that reaches the target (2db02e0) | 3.1%, 4.0%, **13.2%** | 90.0, 94.6, 97.5 | 39.8, 28.9, 8.5 |
| The same, answering at least 100 rows or 1% (cc1d35c) | 3.6%, 3.3%, **12.2%** | 89.8, 94.8, 98.0 | 39.7, 28.8, 8.4 |
| **It must survive one more wrong answer** (310ac37) | 3.0%, 2.9%, 4.4% | 89.9, 95.0, 98.8 | 39.3, 27.9, 5.1 |
| Two more wrong answers | 2.2%, 1.9%, 2.8% | 90.4, 95.3, 98.9 | 38.7, 26.9, 4.1 |
| Wilson's one-sided 95% bound reaches the target | 0.2%, 0%, 0% | 91.9, 96.1, 99.2 | 35.4, 22.9, 2.6 |

**Choice.** One more wrong answer. It delivers the target on average, is easy to explain, and costs little coverage once there are many rows. The least number of rows
was a wrong guess, and did almost nothing. Wilson's bound is safer, but sends 4 to 6 more rows in a hundred to people than the target needs. At 99% the chosen rule
is still slightly optimistic on sets this small.

Answers are counted in a histogram of probabilities, so memory does not grow with the rows. It has steps of a millionth above 0.99, because one overconfident model
reached 95% only at 0.999916.

## Exact rules of release 0.11.0

- A threshold is the lowest, from 0.5 up, that would still give its precision with one more wrong answer, so 99% takes at least 99
  answered rows.
