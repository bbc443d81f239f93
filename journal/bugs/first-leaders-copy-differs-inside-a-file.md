# first-leaders-copy-differs-inside-a-file

**How it showed.** The first machine's copy of the data differed in a byte that no sample covers, and its rows decided the model. It was never released.

**Found by:** the developer, by reading.

**The cause.** A node that had the pinned files was enough, as it is for a job that reads again.

**The fix.** Before a run's job is admitted, all copies that look like the pinned files must have the same bytes.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
