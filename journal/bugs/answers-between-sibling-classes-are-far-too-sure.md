# answers-between-sibling-classes-are-far-too-sure

**How it showed.** On whole, clean rows, answers that were given 80% were right in 54%. On real titles, those given 83% were right in 62%. In the README's example 60% was
right in 48%, and 86% in 98%.

**Found by:** a tester who worked as a user.

**The cause.** By reading, the calibration fits two numbers by log-loss, and the error is S-shaped. That shape showed on four real sets.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time. One rising curve, fitted on held-out rows, might replace the compression of the odds. That
would change the model's format.

**The test.** The script of this name, which is expected to fail every time.
