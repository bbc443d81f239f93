# own-header-has-no-memory

**How it showed.** 12,000 labels of 1 kB were stored on nodes of 128 MiB, which were then restarted with 64 MiB. `submit --data-of 1
--label-column label` was admitted, and failed after a minute because one step needed 48.1 MiB.

**Found by:** a tester of the core.

**The cause.** Since [an earlier fix](data-of-model-remembers-other-columns.md), such a job writes a header of its own. Admission counted
the memory for that only in a warm start.

**The fix.** It counts it for both, so the job is refused at once, with the memory that it needs.

**The test.** `test_admission_counts_the_header_of_a_job_that_names_other_columns`.

**The cost.** None.
