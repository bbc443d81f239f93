# Late nodes switched a running job to other data

**How it showed.** The two nodes with an example block started late, and a running job read its changed file again. It
finished with labels that were never submitted.

**Cause.** The causes of [reread-files-relabel-committed-model](reread-files-relabel-committed-model.md) and of
[outage-fails-done-job](outage-fails-done-job.md), together.

**Fix.** Those two fixes. The reading changes no record, and its failure only ends that attempt, so the job waits for
its own data.

**Test.** `a_running_job_waits_for_its_own_data_and_does_not_take_that_of_changed_files`, in
`crates/sim/tests/regressions/absences.rs`.

**Cost.** None beyond theirs.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
