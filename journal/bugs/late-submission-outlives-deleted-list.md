# A late submission outlived the list of deleted jobs

**How it showed.** A job was deleted, and then 256 others. A repeat of its submission that arrived after that made the
job again (limit CV20).

**Cause.** Only the nonces of the last 256 deleted jobs are recorded, and any other nonce was taken to be new.

**Fix.** A client first asks which number the next job will get, and sends that with every copy of its submission. The
cluster's record keeps the highest number of any job that has dropped out of the list. If that is lower, none of those
jobs can have come from this submission. Otherwise the leader cannot tell, and refuses. Counting deletions would have
been simpler, but would refuse a slow submission while old jobs are expiring.

**Test.** `a_late_repeat_never_brings_a_job_back_however_many_others_were_deleted_after_it`, in
`crates/leader/tests/leader.rs`.

**Cost.** One more round trip for each submission, a new request, and two fields in the cluster's record. A submission
is refused if, while it is on its way, a later job is made and deleted and 256 more deletions follow.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
