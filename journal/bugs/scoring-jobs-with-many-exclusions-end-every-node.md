# scoring-jobs-with-many-exclusions-end-every-node

**How it showed.** One scoring job after another excluded 64,000 scattered classes. Job 133 to 143 ended up to all three nodes of 128 MiB. They started again.

**Found by:** a tester of the clients.

**The cause.** The leader grew by about 0.7 MB for each finished job. By a partial reading, it counts less than that for the job's record.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** None. The script takes nearly four minutes.
