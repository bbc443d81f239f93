# two-brief-denials-end-a-run-for-good

**How it showed.** Two single 403s from the state, 20 s apart, ended a run for good.

**Found by:** a tester of `run`.

**The cause.** The leader's own errors became the result once they had lasted, and only five minutes of success ended a streak.

**The fix.** No such error is recorded. Those of the state are only tried again. See [who-decides-a-run.md](../who-decides-a-run.md).

**The test.** `no_error_of_the_state_and_no_outage_ends_a_run`.

**The cost.** None.
