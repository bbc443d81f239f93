# A moved archive was not read

**How it showed.** After the archive was moved and named with `policy --archive`, a job that was only there no longer answered.

**Cause.** Only the address that was recorded at the time was tried.

**Fix.** The model's place in the present archive is tried first, and then the recorded one. Either must have the job's
fingerprint.

**Test.** `test_a_job_answers_from_an_archive_that_has_moved`.

**Cost.** One more request to the leader for such a job.

**Found by:** a tester.
