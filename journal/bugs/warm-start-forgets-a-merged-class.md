# warm-start-forgets-a-merged-class

**How it showed.** After a small class was merged into a large one, a warm start got 24% of its new rows right, and a cold start
67%.

**Found by:** a tester.

**The cause.** A class that was gone, or had lost most of its rows, did not count as a change. But the class that gained those
rows had hardly grown, and got a small step.

**The fix.** A short job can only add to its parent. So a job in which any row has left its class, or any class's weight has
changed much, trains in full. It drops its parent unless that knows many other rows.

**The test.** `test_rows_that_join_a_large_class_are_learnt` and `test_a_class_that_had_no_weight_is_learnt`.

**The cost.** Such a job takes as long as a cold start, and changes as many answers.
