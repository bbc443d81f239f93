# cluster-tune-refuses-after-its-trials

**How it showed.** On two nodes of 64 MiB, `tune --hold-out 2` ran every trial and deleted its job. The job on all the
rows was then refused, and nothing said which trial had won.

**The cause.** [The earlier fix](tune-refuses-after-its-trials.md) covered only sweeps on one machine.

**The fix.** The sweep first submits a job on all the rows, and deletes it once it is admitted or refused. If it is
refused, the next trial's settings are tried, and the sweep is refused if none fits. If the last job fails all the same,
here or on one machine, the error names the best settings.

**The test.** `a_sweep_whose_last_job_cannot_fit_is_refused_before_its_trials`. Two other tests now look for the trials
under job numbers that are higher by one.

**The cost.** Without `--validation`, the data is sent and read once more, and again for each trial that is refused before
one fits.

**Found by:** a tester of the recent fixes.
