# counts-as-weights-give-too-unsure-answers

**How it showed.** Rows that were grouped and counted were right in 50% at a stated 32%, even with `--weight-power 1 --copies recurring`. The rows themselves gave 48% at
49%.

**Found by:** a tester of the learner.

**The cause.** By reading, a row is held out with its whole count, and heavy rows are capped in the fit. The cap explains only a part.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail every time.
