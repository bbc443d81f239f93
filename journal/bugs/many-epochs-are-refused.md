# A job of many epochs was refused although it fits

**How it showed.** Once [metadata counted against memory](one-job-aborts-every-leader.md), a small job of 20,000 epochs
was refused on three nodes of 128 MiB. At 6c4962e such a job, with 300 rows and 20 classes, ran to its end with a leader
that peaked at 67 MiB, and at 68 MiB after a restart.

**Cause.** Each node that trains adds a shard of normalizers to every epoch. Admission counted all the nodes, while so
small a job uses one.

**Fix.** A job that would be refused is judged again on half of the nodes, and so on down to one. If it then fits, it is
admitted, is given no more nodes than that, and has a warning that says so. The Python tests are back on 128 MiB.

**Test.** `a_job_of_very_many_epochs_is_kept_to_the_nodes_whose_records_fit`, in `crates/leader/src/queue/tests.rs`.

**Cost.** Such a job may be slower than it would be with more memory. A refusal advises the memory for all the nodes.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
