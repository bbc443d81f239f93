# A task that hung in the archive left another job's copies broken

**How it showed.** Simulator seed `511073982 --split-laps` of 0.9.0 ended with an object of job 1 on no machine.

**Cause.** No model was lost: the object was a shard of normalizers that a fault had destroyed, and the archive had the job's model. Such a
job drops its copies once two machines have opened the model there, and otherwise makes the object again. But job 2's task hung on the only
node of the second machine, so job 1 got no witness. Only a job's own task could make it give up on the archive, so it did neither for ten
minutes. Had a class block been destroyed, the nodes would have answered no query for that long.

**Fix.** A job stops relying on the archive once it has waited a minute for a proof, whatever it has waited for.

**Test.** `a_broken_cache_is_rebuilt_while_the_only_witness_hangs_in_another_jobs_task` in `crates/sim/tests/regressions/archives.rs`.

**Cost.** If a long queue of checks delays a proof by a minute, the job rebuilds copies that it then drops.

**Found by:** the simulator.
