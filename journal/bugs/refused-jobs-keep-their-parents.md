# Refused jobs kept their parents

**How it showed.** Fourteen refused warm starts kept 42 MiB of a cluster's 48, and another user's job was refused.

**Cause.** Every job asked for its data and its parent to be kept, even one that had failed before admission.

**Fix.** Such a job drops both, and deletes their records. Any leader does that for any such job that it finds.
`--data-of` then says that the job has no data.

**Test.** `a_refused_job_keeps_neither_its_data_nor_its_parent`, in `crates/leader/src/queue/tests.rs`.

**Cost.** A refused `--data-of` job's status no longer gives the size of the data. The simulator and the fault tests no
longer demand copies of what such a job had borrowed.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
