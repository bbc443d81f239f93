# The jobs of a restored backup expired at once

**How it showed.** With `--expire-after`, the first leader after a restore deleted every job that was too old by then, even
one that had been marked with `keep` after the backup. `policy` and `keep` were refused before the recovery, and came too
late after it.

**Cause.** Expiry counted from a job's end, whatever had happened to the records since.

**Fix.** A recovery marks the policy, and the next leader dates the mark. Expiry counts from that date if it is later than
the job's end. Nothing tells a restore from any other recovery, so all do this.

At first, setting the expiry again removed the mark. A tester of the fix put a later, longer age back after the restore, and
so deleted the jobs after all. The mark now stays.

A backup that had no expiry at all was [a further case](expiry-that-is-set-after-a-restore-deletes-kept-jobs.md).

**Test.** `a_recovery_gives_every_job_its_whole_time_again_even_if_the_policy_is_then_set`.

**Cost.** The policy has a new field. After a recovery, jobs can keep their disk for up to one more period.

**Found by:** a tester of the operator's tools.
