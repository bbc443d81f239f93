# A job on stored data was charged for that data again

**How it showed.** With a quota of 40 MiB and one job of 18.9 MiB, `submit --data-of` on that job was refused, because it
needed 32.1 MiB. With no quota it added 0.3 MiB.

**Cause.** A running job reserved the most that a data set of its shape can take, even if that was stored already and
counted for another job. That held for the disks as well as for quotas.

**Fix.** A job that takes another's data reserves the real size of those copies that no other job is charged for. So when
the other job is deleted, the sum does not grow.

**Test.** `jobs_on_the_same_stored_data_reserve_it_once_against_the_disks_and_the_quota`.

`a_job_that_fits_only_later_is_queued` had relied on the bug, so its second job now has 15 epochs in place of one.

**Cost.** Working out such a job's needs visits its example blocks. The time was not measured.

**Found by:** a tester of the operator's tools.
