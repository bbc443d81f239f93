# interrupted-fit-leaves-its-job

**How it showed.** `test_ctrl_c_in_fit_takes_its_job_away` failed once on a very busy machine, with the job still training.

**Found by:** the tests.

**The cause.** By reading: an interrupt that came before `submit` had returned was outside the code that deletes the job.

**The fix.** `fit` submits with a key of its own, by which it finds the job then.

**The test.** That test, which meets this moment only now and then.

**The cost.** One more request for each `fit` on a cluster.
