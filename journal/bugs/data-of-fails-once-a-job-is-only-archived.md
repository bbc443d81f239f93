# data-of-fails-once-a-job-is-only-archived

**How it showed.** Later uploads crowded the disks, so an archived `--shared` job's copies were dropped. `--data-of` that job then ended with 1, though its files were
unchanged.

**Found by:** a tester of the known faults.

**The cause.** By reading, the leader refuses the rows of a job that is only in the archive, and does not read them again.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because the copies must be dropped within a time limit.
