# Wrong bytes that lasted failed a job

**How it showed.** Every disk gave wrong bytes for over two minutes, and then read well again. No file had changed, but
the running job had failed for good. Links that changed bytes for a minute could do the same (limit CV8).

**Cause.** A copy with wrong bytes was given up after 40 repair delays. And an error of the kind `Damaged` counted as the
job's own failure unless it named an input, although a checksum that fails on a link or a disk says nothing about the
job.

**Fix.** No time can tell a rotten file from a disk that misreads it, so there is no limit now. An object is not gone
while any node has set a copy of it aside. The job's status names those nodes, also for an upload and for held-out rows.
A worker reports a failed checksum of any transfer, or of an upload that it parses, as `Unavailable`, which the leader
waits out.

**Tests.** `a_job_outlasts_five_minutes_of_wrong_bytes_at_any_point_of_its_life` in the simulator's regressions, and
`bytes_that_a_link_or_a_disk_has_changed_are_not_the_fault_of_the_job` in `worker`. The simulator used to demand that a
job with rotten data fails. It now demands that its status names the damage, and then cancels it, as a user would.

**Cost.** A job whose data has really rotted stays `stalled` and keeps its reservation until it is cancelled.

**Left.** A task that keeps failing on inputs that have passed their checksums still fails its job after a minute. Tasks
are deterministic, so only a bug does that.

**A bug in the first fix.** Rotten held-out rows left a done job's validation pending for ever, so `wait` never returned,
and `cancel` did nothing to a done job. Those rows keep the limit of 40 repair delays, because the model is safe. And
`cancel` now ends a validation that any unreadable input holds up. The test is
`a_validation_whose_inputs_cannot_be_read_ends_by_itself_or_can_be_cancelled`, in `crates/leader/tests/lists`.

**More tests.** `an_upload_that_a_disk_has_changed_is_not_the_fault_of_the_job` and
`an_admitted_job_outlasts_ten_minutes_in_which_links_flip_bits`.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
