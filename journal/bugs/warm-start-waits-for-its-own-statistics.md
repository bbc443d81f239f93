# A warm start waited for statistics that it no longer needed

**How it showed.** In simulator seed `511017666 --tight-disks` of 0.9.0, a warm start waited for ever for a good copy of its data's statistics.

**Cause.** A job's first commit waits for the objects that it has borrowed. The job counted every lost object as needed while it had borrowed
any, although its statistics were its own and only the making of its schedule reads them.

**Fix.** Only the borrowed objects are needed for that reason.

**Test.** `a_warm_start_does_not_wait_for_its_own_statistics_once_it_has_its_schedule` in `crates/sim/tests/regressions/damaged_inputs.rs`.

**Found by:** the simulator.
