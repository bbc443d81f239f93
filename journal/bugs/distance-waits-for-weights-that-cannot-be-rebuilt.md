# An exact job waited for ever to measure its distance

**How it showed.** Two of four nodes stayed down with a class block, the schedule and some rows. The job was done, but never said whether it had ended near its optimum.

**Found by:** the simulator.

**The cause.** The measurement waits while the schedule or weights are rebuilt, and that rebuild waited for the lost rows.

**The fix.** It is given up, with the usual warning, once the rows have been away for the length of an outage. A first attempt covered only the weights, and missed this case.

**The test.** `a_job_warns_if_its_distance_could_not_be_measured`.

**The cost.** None. By the code, the wait may remain if only the order of the rows or the parent is away.
