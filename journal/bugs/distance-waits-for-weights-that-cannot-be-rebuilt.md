# An exact job waited for ever to measure its distance

**How it showed.** Two of four nodes stayed down with a class block and some rows. The job was done, but never said whether it had ended near its optimum.

**Found by:** the simulator.

**The cause.** The measurement waits while weights are rebuilt, and that rebuild waited for the lost rows.

**The fix.** It is given up, with the usual warning, once the rows have been away for the length of an outage.

**The test.** `a_job_warns_if_its_distance_could_not_be_measured`.

**The cost.** None.
