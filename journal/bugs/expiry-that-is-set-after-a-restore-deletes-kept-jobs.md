# Setting the first expiry after a restore deleted kept jobs

**How it showed.** A backup was taken before the first `keep` and the first `policy --expire-after`. After it was restored,
setting that policy again deleted the old jobs at once, even those that had been marked with `keep` since the backup.

**Cause.** [A recovery gives every job its whole time again](restored-backup-expires-at-once.md), but it marked only a policy
that had an expiry.

**Fix.** Every recovery marks the policy, and writes the record if there was none. The leader dates the mark even while
nothing expires, so a recovery of long ago delays no expiry.

**Tests.** `a_recovery_gives_every_job_its_whole_time_even_if_the_records_had_no_expiry` and
`a_recovery_of_long_ago_does_not_delay_the_first_expiry`, and on real processes
`test_an_expiry_that_is_set_after_a_restore_gives_jobs_their_whole_time`. The simulator's checker now demands the mark of every
recovery.

**Cost.** Each recovery writes one more record, and so does the leader after it. An expiry that is set soon after a recovery
frees no disk until one period after that recovery.

**Found by:** a tester of the earlier fix.
