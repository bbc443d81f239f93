# A stale clock expired a new job

**How it showed.** After every machine's clock was stepped forward by two days, a new job was dated two days back, and
the next leader deleted it.

**Cause.** The leader read the wall clock once in its term, and trusted only that reading.

**Fix.** It now reads the clock before each batch of events, and the nodes report theirs. A job's end gets the latest
plausible date, and expiry uses the earliest. Those take in the leader's clock, the median of the members' clocks, and
for five minutes what the leader's clock showed before a large step.

At first a member that the leader had not heard counted as the earliest date in both medians. So while most nodes were down,
a leader whose clock was behind dated a job by that alone, and the job expired early. Such members are now left out of the
latest date. And a leader that has heard no other member waits for one before it dates a job.

**Test.** `crates/sim/tests/regressions/clocks.rs`, and on real processes
`test_wrong_clocks_change_no_model_and_delete_no_job`.

**Cost.** One new report. Expiry waits for five minutes after a large step, and while half of the members have not
joined the leader.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
