# Two scoring jobs shared one folder

**How it showed.** Two jobs with one `--out` overlapped. Both failed, or the second's parts briefly stood beside the first's `_SUCCESS`.

**Found by:** a tester of Google's store, on a mock.

**The cause.** Another job's staging folder was taken for a leftover, and the leader did not compare outputs.

**The fix.** The leader refuses a job whose `--out` is an unfinished job's, or above or below it.

**The test.** The script of this name.

**The cost.** Two clusters that write to one folder are still not kept apart before they publish.
