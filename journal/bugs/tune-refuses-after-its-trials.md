# tune-refuses-after-its-trials

**How it showed.** `tune --memory 96MiB --hold-out 2` ran every trial, and then refused the last job, which needed 233 MiB.

**The cause.** All the rows have more features than the trials' rows, and they were first read for the last job.

**The fix.** On one machine, `tune` first reads all the rows, and plans the last job for each trial. If none fits, it
refuses at once. If only some do, it warns of the others and goes on, because the best may be one that fits.

**The test.** `tune_refuses_before_its_trials_if_none_could_be_trained_on_all_the_rows`.

**The cost.** Without `--validation`, the data is read once more for each choice of features.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
