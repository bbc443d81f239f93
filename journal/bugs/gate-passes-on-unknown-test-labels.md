# The gate passed on test rows that gave no evidence

**How it showed.** `compare --fail-if-worse` passed a useless model when the test rows' labels were spelt another way,
and when all rows but one were skipped as bad.

**Cause.** Only a test set with no rows at all was refused. Rows that cannot tell two models apart make every change
look like none.

**Fix.** `TestSet` fails, for the command and for Python, if more than half of the rows are unreadable or have a label
that neither model has. The report gives the number of rows left out.

**Test.** `rows_that_mostly_say_nothing_give_no_verdict`.

**Cost.** Such a test set must be corrected or filtered before it can be used.
