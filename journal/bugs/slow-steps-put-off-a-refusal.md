# A job that was too large for the disks took very long to be refused

**How it showed.** In seed 270836297 with `--data table`, a job had no verdict when the simulator gave up. Merging its
summaries ran for 9 s each time before it met a full disk.

**Cause.** The data was measured only after 41 failures in a row, which suits steps that fail at once. The leader did not see
the disks as full, because a step that has failed leaves nothing on them.

**Fix.** The data is also measured once one step has failed five times, and no step has succeeded for 20 repair delays.

The first attempt counted the failures of all steps together. But steps that run side by side were all started before other
disks were tried, so five of those failures do not show that a retry is hopeless.

**Tests.** `a_job_that_cannot_fit_is_refused_soon_though_its_steps_are_slow_to_fail` in
`crates/sim/tests/regressions/small_disks.rs`, whose job is refused after 126 to 144 s, and was after 692 to 751 s. And
`the_data_is_measured_after_fewer_faults_if_steps_are_slow_to_meet_full_disks` in `crates/leader/src/ingest/steps.rs`.

**Cost.** A job with slow steps that is not yet admitted is refused sooner if the file systems stay full. It still waits
longer than one with quick steps.

**Found by:** the simulator.
