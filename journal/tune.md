# Tuning

Trying five values of `C` meant five commands that each read the data, and five more to evaluate.

**Trials are ordinary jobs.** On one machine they share one ingested data set. On a cluster the first job
reads the data and the others use `--data-of`. So a trial has the bits of `train` with the same options,
and the leader knows nothing of sweeps. The price is that a client which is killed leaves its jobs behind.
The held-out rows are scored through the same `Scorer` in both places, which is why the two tables are
equal to the last bit.

**No trial is stopped early.** The step falls to zero over a job, so a job's third epoch says little
about its tenth, and a rule that depends on which trial is ahead would depend on timing.

**Holding rows out.** The choices, none of them timed, were:

- Mark rows as held out inside the stored example blocks. The data would be read only once, but the learner,
  the catalogue's counts and the audit would all have to know of it, and the vocabulary would be
  fitted on the held-out rows.
- Hold out by row number. A parser does not know the numbers of its rows.
- **Hold out by a hash of the row, in the parser.** It is one condition, it does not depend on the cuts,
  and copies of a row stay on one side. It costs a second reading to collect those rows, and a third
  to train the best settings on everything. `--validation` avoids both.
  The hash covered the label at first. Then a text with several labels was trained on with exactly those that were not
  held out, and a table of five distinct texts got a top-1 of 0% where the model had 84%. The label is now left out, and
  `tune` warns when most held-out rows are copies, since new rows would then seldom be unseen.

**The default settings to try** change `C` alone and `step` alone, which makes 8 trials and not 20. The first
guess was `C` from 3 to 300 and steps of 2, 8 and 32. At aa2cd95, on rows held out of WordNet and of the
catalogue, `C = 3` lost 4.7 and 2.5 points of top-1 to the defaults, a step of 8 lost 0.8 and 0.5, and 32 lost 1.8
and 2.1. So the values now start at `C = 10`, and the steps are 1, 2 and 4. The best trial beat the defaults by
0.2 points on WordNet and by nothing on the catalogue, so expect little where the defaults were made to fit.

## Exact rules of release 0.11.0

- If most rows are copies, the figures are lower than you would see in use, and `tune` warns you.
- Without `--validation`, a sweep is refused at the start if its last job, on all the rows, could not fit.
- A tie goes to the lower log-loss, and then to the earlier trial.
