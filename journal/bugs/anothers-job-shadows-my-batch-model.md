# anothers-job-shadows-my-batch-model

**How it showed.** A colleague's cancelled job took the name of a model that a later cluster had archived for the caller.

**Found by:** a tester.

**The cause.** Later clusters' models were left out before the caller's own were preferred.

**The fix.** The caller's own come first.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
