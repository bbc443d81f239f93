# chain-of-warm-starts-falls-behind

**How it showed.** A chain of short warm starts fell up to 2 points behind a cold start.

**Found by:** the developers, who had listed it as a known issue.

**The cause.** Each learns its new rows only in part, and the slightly larger step that made up for it could not.

**The fix.** Once the unlearnt novelty would pass 0.04, the parent is outdated. With 3% more rows each week, that is every third
week.

**What failed.** With a limit of 0.05, the test's log-loss was 5.3% over a cold start's.

**The test.** `test_a_chain_of_short_warm_starts_does_not_fall_behind`.

**The cost.** Such a job takes as long as a cold start, and changes as many answers.
