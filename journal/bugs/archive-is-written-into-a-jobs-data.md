# archive-is-written-into-a-jobs-data

**How it showed.** `policy --archive DATA/archive` ended with 0, on a disk and in a bucket, though a `--shared` job read DATA. `train DATA` then ended with 2 on a model's
file. A scoring job's `--out` there is refused.

**Found by:** a tester.

**The cause.** By a partial reading, nothing compares a new archive with the jobs' inputs.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time. An archive could get the comparison that answers get.

**The test.** The script of this name, which is expected to fail every time.
