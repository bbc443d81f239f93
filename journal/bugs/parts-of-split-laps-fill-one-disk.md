# The parts of split laps filled a disk that every class block needed

**How it showed.** Simulator seeds 9702321 with `--split-laps --tight-disks`, which has no fault, and 10309582 with `--split-laps`, at release 0.6.0.
The job waited for "capacity on the disks", and started over for ever.

**Cause.** Admission reserved one copy of the parts on any disk. They all go to the node that runs the laps, and with as many machines as
copies that node must take every class block too.

**Fix.** The parts are reserved as if each had as many copies as a class block, as the shuffled rows already were.

**Tests.** The two tests of split laps in `crates/sim/tests/regressions/refused_writes.rs`. Without the fix the job has to start over on 20
and on 10 seeds of 20.

**Cost.** Admission asks for `--replicas` times the disk for the parts, instead of once. A job without split laps needs no more.

**Found by:** a tester, with the simulator.
