# A job with a damaged input held up the queue, and did not always say what to do

**How it showed.** A job waits for as long as every copy of an input is damaged. A test of that state found three faults.
A job that needed its working space on the disks stayed queued for ever. For a damaged upload, the status said only that it
"cannot be read". For a damaged example block, `waiting for` blamed "a node that is down", beside a correct error.

**Cause.** A job that had started always counted with its working space. The simulator could not see that, because its user
cancelled such a job as soon as the status named the damage.

**Fix.** A job that is stalled for an input, of which no member has a good copy, lends its working space to the queue. If
the input returns and the disks fill, one job pre-empts the others, as usual. Both messages now say what is wrong.

The simulator's user now cancels only a job that is stalled, says so, and lacks an input that training needs, and only when
every other job has ended. A damaged catalogue no longer excuses a job from finishing. One case is new: a warm start is
cancelled too if it [waits for such a parent](warm-start-waits-silently-for-a-stuck-parent.md), and says so.

That found two more bugs. One is [a load that was tried for ever](job-loads-for-ever-from-an-empty-cache.md). In the other, a
job had one input damaged and another gone for good. It named only the first, and waited. It now fails, and names the second.

**Tests.** Those in `crates/sim/tests/regressions/damaged_inputs.rs`.

**Cost.** The stalled job still keeps the disk that is reserved for its data and its model, because it was promised that it
fits. A job that needs that disk too waits until the stalled one is cancelled, and says that it waits for other jobs.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
