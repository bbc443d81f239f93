# resampled-rows-get-too-sure-answers

**How it showed.** After oversampling with replacement, a table of 20 numbers was 23% right at a stated 85%.

**Found by:** a tester of [the fix for recurring rows](recurring-rows-get-too-unsure-answers.md), which caused it before it was released.

**The cause.** Such rows have the counts of independent draws, so they were held out one by one, and each had a learnt copy.

**The fix.** The counts of long rows with few features are believed only a sixth: see [Rows that recur](../repeated-rows.md#rows-that-recur).

**The test.** The script of this name.

**The cost.** Orders with such rows are far too unsure again, and resampled rows of a few categories stay too sure. The two kinds of data are equal, so no rule suits both. That is listed as
`resampled-rows-look-like-recurring-ones`.
