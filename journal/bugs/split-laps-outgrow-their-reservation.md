# A job with many split laps outgrew what it was admitted with

**How it showed.** In the simulator's seed 32000405, with `--split-laps --tight-disks`, a job that fitted was refused. The running job took
901.7 KiB of the 885.9 KiB on which it had been admitted.

**Cause.** Admission goes by `Layout::worst_case`, which put all the parts of split laps into as few blocks as possible. But a block is
larger if it is split at all, because it then has the lap's losses and unfinished dense weights. So the real layout was larger than its bound.

**Fix.** As many blocks as could be split have the size of a split one.

**Tests.** `the_worst_case_covers_a_job_in_which_every_lap_is_split`, beside the code. The seed passes.

**Cost.** Admission asks for those bytes, for each block that could be split. No model changes.

**Found by:** the simulator.
