# A wrong region kept a job loading

**How it showed.** S3 answered 301. `train` failed at once, and `submit --shared` had not ended after 140 s.

**Cause.** Every failure that the client did not know counted as one that passes, and a job waits those out.

**Fix.** `read/s3/failure.rs` sorts every failure by its code and status. Only those that S3 lists as worth repeating, server
errors and broken connections pass. Any other answer lasts, and ends the job. A 301 names the right region if the store does.

**Test.** `tests/bugs/cases/wrong-region-keeps-a-job-loading.py`.

**Cost.** None is known.

**Found by:** a tester.
