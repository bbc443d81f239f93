# Events and uploads stalled an admitted job

**How it showed.** A job was training on nodes with 2 MiB to spare. Another user made 5,000 audit events, or began an upload
of 35,000 tiny pieces. The job then waited for more nodes: for good in the first case, because nobody can delete events.

**Cause.** Both count as the leader's metadata, which is taken from its tasks. They were bounded by what a leader can hold
if it runs no task. Only submissions were checked against the jobs that had been admitted.

**Fix.** The same check now guards the log, the uploads and the old epochs that clients read. At each review, the log gives
up what it has grown by if that would crowd a job out. An upload that would is refused and is not renewed, so it cannot
hold the memory for over a minute. The first 1,000 ordinary events and 512 copies of uploads are not counted, and a user
may always have 128 copies, so small uploads succeed beside any job and whatever other users hold.

At first the largest groups of events gave way, as in a full log. A user could then erase another's events by submitting a
job that only just fitted. Now the groups that have grown give way, and a little before the job would be crowded out.

**Tests.** `a_flood_beside_a_job_that_just_fits_pushes_out_no_events_of_another_kind` and
`neither_events_nor_uploads_take_the_memory_of_an_admitted_job`, in `crates/leader/tests/leader.rs`.

**Cost and what is left.** Beside a job that only just fits, the log is shorter, a large upload is refused at once rather
than at its submission, and a second old epoch cannot be read until the first is released. A log that has grown does not
give way to a job that is submitted later. That job's refusal counts it, and advises enough memory.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
