# The same encoder is taken for another

**How it showed.** Two of eight small warm starts on text and correlated vectors had a top-1 of 53 and 54, and the others about 72.

**Cause.** The test for another encoder errs on a few rows a class, and it had begun to drop the whole parent.

**Fix.** A job with sparse features again learns only that column afresh. The two now have 66.5 and 67.8.

**Cost.** This undoes the gain for a true change beside a text, which gave 47.7 against a cold start's 55.1. The false alarms remain, as
`sound-parent-of-vectors-is-dropped` shows.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a tester.
