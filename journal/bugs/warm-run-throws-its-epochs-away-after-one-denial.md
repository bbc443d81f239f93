# warm-run-throws-its-epochs-away-after-one-denial

**How it showed.** One second of 403 on the data made a warm start commit epoch 1 after epoch 45.

**Found by:** a tester of `run`.

**The cause.** Any error of a warm start's job was taken for a lost parent, and the job was cancelled.

**The fix.** No job is cancelled. The leader asks whether the parent lacks copies, and then uploads it again.

**The test.** `a_warm_start_that_lacks_something_keeps_its_job`.

**The cost.** None.
