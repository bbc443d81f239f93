# `tune` failed when its data was dropped

**How it showed.** On disks that were three quarters full, the cache of a sweep's first job went soon after it was archived. The
next trial, which takes that job's data, was refused.

**Cause.** Nothing told the leader that the sweep still needed its jobs. Expiry could take them too.

**Fix.** The sweep holds each job until it is done with it. A hold counts as `keep`, is recorded so that it outlasts an election,
and lapses 15 minutes after its last renewal. `keep` itself would have left a killed sweep's jobs for ever. A read pin would have
left their room to be promised to other jobs.

**Test.** `a_held_job_keeps_its_copies_through_an_election_until_its_client_has_long_been_gone` in
`crates/sim/tests/regressions/archived_last_copies.rs`, and `test_a_sweep_keeps_its_jobs_while_it_runs_and_no_longer` in
`python/tests/test_archive.py`.

**Cost.** One more request and one more write for each trial, and a field in a job's progress.

**Found by:** a tester.
