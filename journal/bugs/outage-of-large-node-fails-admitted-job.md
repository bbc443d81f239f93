# An outage of the one large node failed an admitted job

**How it showed.** Three nodes had 64 MiB and one had 1 GiB. Only the large one could parse one of a job's pieces. It went
down during ingest, and stayed down for longer than `--forget-after`. The job then failed, with "the job's tasks failed 76
times". A validation that needed that node failed at once.

**Cause.** A lack of memory counted as the job's own failure if no member had that much, and a forgotten node is no member.

**Fix.** Admission records the memory of the largest member in the job's progress. While every member is smaller than that,
a task that would fit on such a node is tried again without limit. A validation that waits for memory says so in its status,
and can be cancelled.

Two other options were dropped without being built. If a lack of memory never counted after admission, a validation that fits
no node would never end. And the records of absent nodes are deleted once no object lacks copies, so they cannot hold the size.

**Tests.** In `crates/leader/tests/outages`: `an_admitted_job_waits_for_the_only_node_that_can_run_one_of_its_steps`,
`an_admitted_jobs_ingest_waits_for_the_only_node_that_can_run_it`,
`a_validation_waits_for_the_only_node_that_can_run_it_and_says_so` and
`a_step_that_the_large_node_could_not_run_either_is_given_up`.

**Cost.** One more field in a job's progress. If the large node never returns, the job waits until another is added or the
job is cancelled, even after `cluster forget`. Meanwhile the small nodes keep trying the step.

**Found by:** a tester of the core.
