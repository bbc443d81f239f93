# An absent node got a job that fits refused

**How it showed.** One of two nodes had been paused for 12 s. A small job was refused, with the advice to add a machine.

**Cause.** Admission counted a node that was down for only three repair delays.

**Fix.** A job is refused only if it does not fit on all the members. Otherwise it is deferred, and names the nodes that
it waits for. If it lacks them only for its `--replicas-per-slice`, it starts with fewer, as it would go on after
their loss. Nor does a step fail its job for lack of disk while a member is down.

**Tests.** `a_job_that_fits_with_a_member_that_is_down_waits_for_it` and
`a_job_that_waits_for_a_member_is_refused_once_that_is_forgotten`, in `crates/sim/tests/regressions/queue.rs`.

**Cost.** `submit` waits until the node returns or is forgotten. The job drops its parsed rows meanwhile, so it reads its
files twice even if the node only restarts.

Its uploads stay on the disks, since nothing else has them. A later job that would fit without those waits too, and names
the job whose files are in its way.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
