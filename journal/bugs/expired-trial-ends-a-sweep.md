# An expired trial ended a sweep

**How it showed.** `tune` was paused just after it had submitted a trial, and then failed with `there is no job 1`.

**Cause.** It can hold a trial only once `submit` has returned, and the trial had expired by then.

**Fix.** It submits the trial again.

**Test.** The case of this name, which pauses the command from a proxy, and fails with 0.7.0.

**Cost.** That trial is trained twice.

**Found by:** a test that failed now and then.
