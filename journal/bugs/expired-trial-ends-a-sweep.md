# An expired trial ended a sweep

**How it showed.** `tune` was paused just after it had submitted a trial, and then failed with `there is no job 1`. After the first fix it could
still fail with `the job was submitted, and has been deleted since`: once in CI, and once in about 300 random pauses of 9 s.

**Cause.** It could hold a trial only once `submit` had returned, and the trial had expired by then. If the pause also cost it the reply, it repeated
the request, which the leader rightly refused.

**What failed.** The first fix submitted the trial again if the hold found no job, which missed the lost reply. The commit "Submit a trial again if it
expires before its reply arrives" did so for both. The simulator refused it, because one submission then makes two jobs.

**Fix.** The submission carries the hold, and the leader records both in one write. The loop of submissions is gone.

**Test.** The case of this name pauses the command from a proxy, with the reply and without. The first half fails with 0.6.0, and the second with the
first fix. The simulator has `a_job_that_is_submitted_with_a_hold_does_not_expire_before_its_submitter_hears_of_it`.

**Cost.** `SubmitJob` has a new field.

**Found by:** a test that failed now and then.
