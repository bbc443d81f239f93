# model-that-was-exported-after-an-upgrade-cannot-be-audited

**This bug is open.** It is what remains of [old-job-can-no-longer-be-audited](old-job-can-no-longer-be-audited.md).

**How it shows.** Release 0.6.0 wrote the jobs of earlier releases in folder format 6. Such a folder opens and answers, but the
release that could audit it refuses it. While the nodes still have the job, a new `export` gives a folder that can be audited.

**Found by:** reading the code, during that fix.

**What is left to try.** Saving a copy of such a folder could write its catalogue's header and its schedule in their earlier forms again.
That needs a writer for each of the three earlier headers. It has not been tried.

**The test.** `test_a_later_export_of_an_earlier_job_is_turned_back`, which is expected to fail.
