# bad-option-keeps-a-run-electing-leaders

**How it showed.** A run with a bad option, or a declared size that fits nowhere, elected leaders for five minutes, and exited with 1. It was never released.

**Found by:** a tester of the rewritten `run`.

**The cause.** Every error of a submission counted as the leader's own.

**The fix.** Only errors from reading the parent do. The cluster's refusal is the job's verdict, or waits for more machines.

**The test.** `test_a_refusal_at_submission_is_the_jobs_verdict`.

**The cost.** None.
