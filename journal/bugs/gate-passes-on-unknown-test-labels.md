# The gate passed on test rows that gave no evidence

**How it showed.** `compare --fail-if-worse` passed a useless model when the test rows' labels were spelt another way,
and when all rows but one were skipped as bad.

**Cause.** Only a test set with no rows at all was refused. Rows that cannot tell two models apart make every change
look like none.

**Fix.** `TestSet` counts the rows that are unreadable, or whose label or whose features neither model knows. It fails,
for the command and for Python, if too few others are left and they do not show the new model to be worse. The gate also
needs ten rows. The first attempt refused whenever half of the rows had new labels, which stopped valid data with a long
tail, and it missed rows without features.

**Test.** `rows_that_mostly_say_nothing_give_no_verdict` and `the_gate_does_not_pass_on_a_handful_of_rows`.

**Cost.** Such a test set must be corrected or filtered before it can be used.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
