# An outage failed jobs for good

**How it showed.** Two nodes started late, and a done or running `--shared` job whose files had gone became `failed`.
Its name then meant an older model. An outage longer than `--forget-after` did the same to uploaded data.

**Cause.** An object counted as lost after 3 s, and any error of the attempt to make it again was recorded as the job's
failure. A node that was forgotten for being down too long was taken to have lost its disk.

**Fix.** What is missing is now a `Loss`, which each review works out from the copies and which is never recorded. A
failed attempt is followed by another, after a growing pause. `Job::fail` leaves a job that has ended as it is. Nodes
that are forgotten while copies are lacking are listed in the record `absent`. A running job fails only if no member has
the object, no absent node may have it, and no job can make it.

**Test.** The tests in `crates/sim/tests/regressions/absences.rs`. Random scenarios now have staggered
starts, holders that are away for up to three minutes, a short `--forget-after` and files that change, and the checker
demands that a job which has ended keeps its state. Two tests in `losses.rs` used to demand that a done job fails. They
now demand that it stays done, with the same error.

**Cost.** One new record. If the machines that had a running job's data never return, the job stays stalled, with an
error that names them, until an admin runs `cluster forget`.

**Bugs in the first fix.** A done job that read files which had grown filled the disks and pre-empted every other job. A
second reading now stops once it has more rows than the first, and a job that only reads pre-empts nobody. A disk that
gave wrong bytes for 15 s still failed a running job, which now [waits](lasting-wrong-bytes-fail-job.md). Copies that could not be read
were said to be on a node that is down. And a job failed on the error of an old attempt, although its files were back;
it now tries them once more first. Each has a test in `absences.rs`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
