# validation-table-is-placed-by-a-guess

**How it showed.** A job on a LIBSVM file, or on its stored rows, had a data frame as `validation`. Its figures were not those of
`evaluate` on the same frame. With a parent whose columns were called 1 to 4, the log-loss was 7.41 against 0.19. That frame did the
same without a parent, if the file counted from 0. A frame with other names or too few columns was scored although `evaluate`
refuses it, and one with the parent's names in another order was refused although `evaluate` takes it.

**Found by:** a tester of the fixes, as a suspicion. A comparison of `validation` with `evaluate` over many forms confirmed it.

**The cause.** Python turns the frame into a matrix when it submits the job. Where each column belongs depends on whether the model
takes its parent's names, and on its highest index. Only the job finds those out. Python assumed a model without names, and the job
checked that only for a table that had some of the parent's columns and was not numbered.

**The fix.** `matrix_for_files` places the columns as `evaluate` will if the model takes the names, and failing that as it will
if not. It also says for which models the result is right. That `TableFit` goes with the rows, in the place of their names, and
`PagedEncoder` checks it against the finished model. A matrix must likewise be as wide as the stored frame whose names the model has.

**The tests.** The four in `python/tests/test_names.py` from `test_validation_on_a_file_goes_by_the_parents_names` on.

**The measurements.** Of 420 combinations of a parent, a form of the rows and options on one file, 23 gave other figures than
`evaluate`, and 106 gave figures where it refuses. Now none of 2,520 on four files and two matrices gives other figures. Four give
figures where it refuses. They are numbered frames for a stored matrix, and their columns are where they belong.

**The cost.** The rows are sent in one way only. If the model needs the other, the job keeps its model and ends with an error in place of
figures, and `evaluate` gives them. That was so in 61 of the 2,520, all of them with columns that are called by numbers. Some of those
had the right figures before, by a luckier guess. No message has changed.

**Not chosen.** To match the table on the nodes would need a second copy of Python's rules.
