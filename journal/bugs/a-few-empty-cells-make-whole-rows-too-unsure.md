# a-few-empty-cells-make-whole-rows-too-unsure

**How it showed.** With 5% of the training cells empty in correlated columns, whole rows were 70% right at a stated 35%.

**Found by:** a tester of the learner.

**The cause.** One calibration was fitted to whole rows and others together, and the doubts for gaps were fitted on top of it.

**The fix.** The calibration is fitted on rows that have had a factor for their gaps, in a solved table and in the laps. That draw now states 66%. See [the
journal](../rows-that-stand-for-a-query.md).

**The test.** `test_a_few_empty_cells_leave_whole_rows_as_sure_as_they_are_right`.

**The cost.** One more small fit for a table whose rows have gaps.
