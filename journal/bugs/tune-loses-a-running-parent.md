# tune-loses-a-running-parent

**How it showed.** On a cluster, `tune --warm-start` of a job that was still training failed after its first trials, if
they took more than about 10 s: "the weights of job 4 at epoch 62 have been collected".

**Found by:** a tester of the core.

**The cause.** `tune` opened the parent only to learn its epoch, and dropped the read pin at once. Later trials named an
epoch that the leader no longer kept.

**The fix.** The parent stays open to the end of the sweep.

**The test.** `a_sweep_keeps_the_epoch_of_a_running_parent_for_its_later_trials`, in `crates/cli/tests/retrain/tune.rs`.

**The cost.** The cluster keeps that epoch, and the client keeps its header and schedule, for the whole sweep.
