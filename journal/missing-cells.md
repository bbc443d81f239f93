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

## Recipe 13: all the columns together

**The problem.** Each column was fitted alone, so the errors of its biases added up in a row that lacked many. With half of its cells missing, `Guns` fell from 47% to 27%.
A table that took steps had no fit, and a column that training rows lacked for a reason had next to none.

**The choice.** Each held-out row is scored as it is, and up to 16 times without a random set of its columns. L-BFGS then fits all the doubts and biases at once (`trial/gaps/`). What were rules are now measured:

| Question | Recipe 12 | Now |
|---|---|---|
| How far to trust each class's own bias | A fixed prior | The penalty that does best on a third of the rows, or no such bias |
| Whether to have biases at all | If they beat luck | Only if top-1 holds. Doubts alone change no row's best class |
| What rows that really lack a cell count for | `n / (n + 30)` | The least weight at which the real rows' loss rises by under 0.5% |
| Whether the folds' models are poor | Two tests | An imaginary column, which every row lacks, takes that up and is thrown away |

A table that takes steps gets the doubts without biases, so its children and added rows work as before. It is fitted only if [a sample of bounded memory](missing-parts.md#recipe-13-a-fitted-factor-for-each-text) has half of the rows.

These are means over the 74 tables of the benchmarks and 135 more from Rdatasets, from one run each. Cells have top-1, the mean distance of the stated probability from that, and the geometric mean of the log-loss.
The variants below were chosen on these same test rows.

| A test row lacks | Nothing | One cell | Half | All |
|---|---|---|---|---|
| 185 solved tables, with no allowance, as in 0.10.0 | 74.1, 2.3, .244 | 68.0, 6.1, .662 | 53.4, 14.2, 1.407 | 33.8, 14.9, 1.819 |
| In 0.11.0 | 74.1, 2.3, .245 | 68.5, 3.1, .515 | 54.0, 4.9, 1.018 | 34.6, 7.5, 1.496 |
| **Now** | 74.1, 2.3, .245 | 68.4, 3.1, .514 | 54.7, 3.8, .992 | 35.8, 3.1, 1.441 |
| 24 tables that take steps, in 0.11.0 | 59.0, 4.7, .556 | 55.6, 5.1, .829 | 42.3, 7.2, 1.537 | 22.1, 5.8, 2.137 |
| **Now** | 59.0, 4.7, .556 | 55.6, 4.4, .824 | 42.3, 4.1, 1.483 | 22.1, 2.8, 2.087 |

`Guns` has its 47% again, with a loss of 2.36 against 4.64, and `DoctorAUS` without any cell has 44% and not 21%. Ten tables have some case that is 3 points or 8% worse than with no allowance (2% for whole rows),
where 0.11.0 had 23. Seven of the ten have under 250 test rows. In `Fishing`, `ebmt1` and `peng` top-1 falls by 4 to 7 points while the loss falls by a quarter. `OldMaps` has 81% without one cell and 35% without half, where 0.11.0 had 91% and 65%.
An earlier form of the fit kept those, and which of two later changes lost them is not known. Against 0.11.0, 23 tables have such a case, since one doubt must now
suit one gap and many: `Produc` without one cell has 71% and not 77%, and without half 19% and not 2%. A table takes about 0.15 more processor seconds.

| What failed | Result |
|---|---|
| Fitting the imaginary column with the others | It took the doubt that all gaps share. `tic-tac-toe` without a square had 1.28, against .56 |
| No test of top-1 | A lower loss, and `Produc` without half of its cells had 6% against 20% |
| The usual value's scores from the final model, and not from each fold's | .520 against .514 without one cell, together with two other small changes |
| A limit of 0.5% on a real loss of next to nothing | `penguins` and `gapminder_unfiltered` got no allowance. The loss now counts as at least 0.2 |
| No biases if the folds hardly beat the priors | It did not mend `OldMaps` |
| Over three times the passes | .5127 against .5136, for a third more time |

**Still open: `gap-for-a-reason-is-trusted`.** Rows of `txhousing` that lack one cell by chance have a loss of 3.8 and not 4.9, but are right in 38% at a stated 59%. More doubt would cost the rows that lack it for
the old reason, and nothing in a row says which kind it is.
