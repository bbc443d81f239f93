# Solving small jobs outright

## The problem

Ten epochs of stochastic steps do not reach the weights that numbers need when they nearly decide among many classes. Twenty grades of a weighted sum
got 42% (`many-grades-of-a-sum-are-learnt-less-well`), and more epochs hardly helped. On correlated columns `--exact` ended far from its optimum, and said nothing.
Every earlier fix tuned the steps or the features. A solver needs neither a step nor a number of epochs.

## The design

The step that makes the schedule runs L-BFGS on all the rows, if they are few enough. It is one of the [trials](trials.md).

- **The schedule holds the model, and each lap only ends with it.** So saving, keeping epochs, validating, auditing and recovering needed no new path.
  One epoch would have been tidier, but a saved job's options have its epochs, from which an audit must decide alike. So the usual number means "solve", and any other "take steps".
  More epochs of `--exact` are solved too, because 100 of them had ended 58% above the optimum of `segment`.
- **A table's coordinates** are a trend, six coarse bins and the fine bins of each number column, and the categories. All are linear in today's features, so the model's form is unchanged.
  The trends are turned to their principal axes. A search by factors of 9 and 3 chooses each group's penalty, the whitening and a margin, within a fixed amount of work.
- **The default recipe runs on the same folds,** and the solver must beat it by one standard error of the log-loss.
- **An exact job that is not solved** gets an estimate of its distance, from one Newton step on a sample. A cluster has no step in which to make it.
  It finds the stall on correlated columns. But on the nearly separable `segment` it gave 2% where the truth was 37%, because it takes a class's curvature to be the same in all rows.

## Measurements

These are means over 28 real tables, from one run each on a busy machine, in a build with assertions. The losses are geometric means.

| Variant | Top-1 | Log-loss |
|---|---|---|
| The default recipe | 80.49 | 0.377 |
| The solver, always kept | 81.62 | 0.301 |
| With the guard | 81.58 | 0.304 |
| Columns not scaled by their relevance, or scaled in full, in place of by its root | 81.61, 81.50 | 0.303, 0.303 |
| Rough fits that stop at 0.5% and not 0.1% | 81.89 | 0.310 |
| Rough fits of at most 20 passes and not 40, with a quarter of the work | 81.63 | 0.313 |
| **As it is now,** with a quarter of the work and a last fit of at most 300 passes | 81.52 | 0.311 |

The median table takes 0.41 processor seconds against 0.06, and the slowest 2.6 against 0.75. Tables of 50 classes take up to 20 times as long. The bound on the work costs
`gapminder` 2.5 points of the 27 that it gains. `ionosphere` and `movement_libras` lose five of about 107 test rows each, although the solver won on their held-out rows.

## What failed

- **A last fit to full convergence.** On `txhousing` 3,000 passes gave a loss of 0.945, and 400 with half the search gave 0.816. The search's fits are rough, and it picks penalties that suit them.
- **Undoing the rounding of the stored bins,** by making each number's two shares add up to 1, gained nothing: 81.62 and 0.301 against 81.73 and 0.304. It was removed.
- **Plain arrays of 4, 8 and 16 classes** in the kernel were twice as slow as 32 lanes. Half of the kernel's own vector is used instead.
- **The exact optimum at the default `C`, if most columns are tiny noise.** They set `C` to three million, and top-1 fell from 80% to 69%. Steps never reached that optimum, so such data keeps them.
  So does data with huge rows: fifteen with wrong labels took the optimum from 65% to 54%. With a `C` of the user's own, both are solved.
- **The exact solver learnt from the features that mark missing values,** which an exact model's queries never have.
- **A compact file pruned a solved `gapminder` from 81% to 50%,** because the trends' large weights set the threshold. Small tables now keep every weight in 16 bits.
- **A cluster reported another loss than `train`,** because it does not ask the schedule for the mean. The simulator found that.

## What stays open

`solved-table-is-too-sure-without-a-number`. A missing number counts as the column's mean, and a solved model's weights are large. If each new row of `gapminder`
lacks one column, the log-loss is 10.9, against 2.5 with steps. With a tenth of the training rows lacking a cell it is still 5.5, so blanking cells is no fix.
Such a row needs a factor of its own, as one without a vector has. That was not tried.

No rule or constant went, since larger jobs and the guard still need the steps.

## Exact rules of release 0.11.0

- Every epoch then has the final model, and a parent plays no part.
- Small means at most 160 classes, 16,384 features, 260,000 weights and 4 million non-zeros, or fewer with over 64 classes.
- A table of only numbers and categories, of 100 rows or more and without your own `C`, gets its penalties from held-out rows. Its
  solution is kept only if it beats the default recipe there.
- For a job that is not solved, that is a low estimate, which a cluster does not make, and which its JSON gives among the
  `findings` and not the `warnings`. Data with tiny columns of noise, or with huge rows, is solved only if you give `C`.

## The distance on a cluster

Since recipe 13, an exact job that is not solved has one more step after its last epoch. A node reads the first example blocks and streams the class blocks twice, so the figure has the bits of `train`'s, which the simulator checks.
Whoever waits for the job waits for that step. It is given up if an input is lost or no node has its memory, because the model is saved already. Running it before the last commit was not built: the slices would
still hold the nodes' memory.

It was first given up silently, three seconds into an outage. The history checker's profile `rough` found such a job, which was 88% from its optimum and had no warning.
The step now waits for ten repair delays while nodes that may have an input are down, and a job whose step is given up warns that it may be far from its optimum.

## A sample does not see how far sparse data is

On sparse rows the estimate is near 0 however far the job is. We guessed that this is because it leaves out rare features. So 04ca4979 also judged those together, by the slope
and the curvature along one factor for all their weights, which a sample measures well. These are single runs, in percent. "At least" is measured against 80 epochs.

| Data | At least, after 1, 2, 5 and 10 epochs | Stated | With the factor |
|---|---|---|---|
| Made up: 30,000 rows, 50,000 features, 15 classes | 59, 46, 16, 4 | 0, 0, 0, 0 | 2, 8, 2, 0 |
| The same with 2,000 features, solved from 10 epochs on | 40, 29, 13, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 20,000 features, 100 classes | 45, 27, 10, 4 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| `wordnet-topics` | 52, 31, 8, 3 | 3, 1, 3, 3 | 8, 3, 3, 3 |
| `sections` | 48, 30, 9, 3 | 3, 0, 0, 0 | 7, 2, 0, 0 |

**It warned of only 3 of the 15 jobs that were far, so it is reverted.** The guess was at best a part of the cause, since data with few rare features is missed too. Probably 4,096 rows cannot show a gradient
that is spread over tens of thousands of weights. A pass over all the rows could, and so might the fall of the running loss in the last epoch. Neither has been tried. With ten epochs all five sets were within 4%.

## Recipe 14: all the rows, and some of the weights

The sample of rows has gone, with its halves, its standard errors and its rule for rare features. One pass for each class block now gives every row's normalizer. One more for each of up to four blocks
gives the derivatives by the weights of the 256 commonest features, and of 128 in each further octave. A duality gap, tried in Python, is a true bound, but said 100% for all dense data.

**All the rows were not enough for nearly separable columns.** A job that was 15% away stated 3.6%. We tried these in Python on that model and on three like it, in percent:

| Truth | Each axis alone | Scaling all the weights | Each class's whole Hessian | **Each column with its class's intercept** |
|---|---|---|---|---|
| 15.2 | 3.6 | 1.5 | 15.3 | 13.6 |
| 3.5 | 1.4 | 1.2 | 2.5 | 1.9 |
| 18.7 | 8.6 | 0.5 | 19.6 | 22.5 |
| 6.7 | 1.8 | 0.1 | 6.9 | 7.0 |

Our guess, the scale of the weights, was wrong. A class has curvature only from the few rows that it is unsure of, and those lie far from the mean. So each column is centred on them, which takes a third sum.

On 32 models of sparse, dense and real data, the program then warned of all 19 that were 5% or more away, where release 0.12.0 warned of 9. It also warned of two at 4.5%. Its gain was 0.7 to 2.7 times the truth, or over
the whole objective far from the optimum. So the stated share is `gain / (objective + gain)`.

**A job that is too large is not measured, and says so.** The passes run on one machine, and may read 2³¹ values. The normalizers of the last epoch would save the first passes, but not the reading of all the rows.
A sample would state a figure that we know to be wrong.
