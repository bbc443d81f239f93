# only-sixteen-years-are-filled-in

**How it showed.** Beyond sixteen, columns that lie far from zero and have gaps were hardly learnt.

**Found by:** the developers, as a limit of [the fix for missing years](missing-years-say-nothing.md).

**The cause.** A query gains two non-zeros for each such column that it lacks. No memory was counted for those, so their number was fixed.

**The fix.** Batches count them. The limit now only keeps sparse data from becoming dense: it is 16 plus four times the mean row's length, which is enough for every
column that a quarter of the rows have.

**The test.** `test_any_number_of_such_columns_are_learnt`.

**The cost.** Such data has longer rows. Many columns that are each in under a quarter of the rows can still pass the limit.
