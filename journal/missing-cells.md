# A row of a solved table lacks a cell

**The problem.** A [solved](solver.md) model has large weights, which cancel only while a row has all its columns. Rows of `gapminder` that lacked one
number were right in 23%, at a stated 66%, with a log-loss of 14.4. Categories had the same fault: `tic-tac-toe` without one square was right in 59%, at 99%.

**The choice.** Each column is taken out of the search's held-out rows in turn, and a *doubt* and a bias for each class are fitted to what is left. The
scores are divided by 1 plus the doubts of the columns that a row lacks. Adding the doubts is exact for Gaussian classes, if each missing column leaves
independent noise, and it keeps the priors whole for any number of gaps. A column gets neither unless its gap costs more than luck would, and they win back as much.

| Where a bias could be kept | Why not, or why |
|---|---|
| A feature `is missing` for each column | It would change the catalogue, the matching of features and every table's bits |
| A list in each class block | Every scorer and the compact file would need a new section |
| **In the intercepts, and taken from the column's weights** | A row that has the number has exactly one unit of its bins, so its scores stay. Only the doubts need a place, and they are gap rules |

The price is that no job can take steps from such a model, since steps would move the weights and not their offsets. A child that takes steps drops it.
The larger weights also coarsen the unit a little: no table's top-1 moved by over 0.34 points.

Rows that really lack a cell may do so for a reason. So with `n` such training rows, the held-out ones among them count for `n / (n + 30)` of the fit.

**Measurements,** with [`missing_cells.py`](../benches/learner/README.md), from one run each. Cells have top-1, the mean stated probability and the log-loss, whose mean is geometric.

| Each test row lacks | Steps | Solved, in 0.10.0 | Now |
|---|---|---|---|
| One number, over all tables | 73.8, 77.4, .509 | 74.2, 78.6, .538 | 74.9, 76.3, .453 |
| Three numbers | 66.8, 73.6, .720 | 66.5, 75.9, .784 | 67.7, 70.6, .623 |
| One category | 74.9, 77.3, .383 | 76.0, 78.3, .371 | 76.3, 76.5, .347 |
| One number of `gapminder` | 29.3, 41.7, 2.73 | 23.2, 65.9, 14.4 | 24.4, 21.9, 3.65 |
| Of `us_contagious_diseases` | 20.9, 40.0, 3.35 | 22.2, 61.2, 14.3 | 27.4, 37.5, 2.73 |
| Of `diamonds` | 29.8, 63.0, 5.45 | 31.1, 64.5, 5.74 | 36.3, 35.7, 1.53 |
| Of `txhousing` | 47.5, 54.5, 1.68 | 38.5, 73.2, 5.00 | 39.5, 66.9, 4.33 |
| One square of `tic-tac-toe` | 59.0, 98.1, 1.72 | 59.4, 98.6, 2.07 | 59.4, 70.7, .559 |

On the 74 tables' own test rows, over three seeds, the means of top-1 and of the log-loss did not move, and there was no miss. No loss rose by over 0.2%.
A table takes up to 0.3 more processor seconds. All these figures are from before the fix for `OldMaps`, below, with which the first line has .454.

**What failed,** in the first form of "Begin release 0.11.0, and let a solved table allow for missing cells". An independent check on 154 other tables found the first two.

| Fault | Cause | Fix |
|---|---|---|
| The log-loss of `census` rose from 3.32 to 3.66 on its own test rows | The folds' models were worse than the priors, so every column got the largest doubt. Its biases made the unit 300 times coarser | The gap itself must cost, and a bias may add at most twice the largest weight. It is 3.32 again |
| `OldMaps` without one cell fell from 88% to 14% | The same | That gave 77%. An allowance that beats having the cell is now dropped, which gives 88% and costs the means under 1% |
| A category's bias moved whole rows too | The example blocks round its values | A category has only a doubt. With a bias, `tic-tac-toe` had 79.2 |
| Ten noiseless grades were right in 21%, at 56% | They need a doubt of 320, and the search ended at 65 | It goes to 4,400 |

On those tables the mean log-loss is now .65 without one cell, 1.12 without half and 1.64 without any, against .77, 1.37 and 1.84. But 13 of them have a case that is 3 points or 8% worse, mostly with half or all of the
cells missing, since each column is fitted alone.

**What is left.** Many training rows of `txhousing` lack its numbers, and only in some cities. The model follows those rows, so it is still too sure of
a gap that comes at random. `gapminder` is now calibrated, but steps leave more of use in the other columns. A table that takes steps has no such fit.
