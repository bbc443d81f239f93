# hung-mount-stops-jobs-on-sound-files

**How it showed.** Twenty `--shared` jobs on a hung mount were cancelled. A job on a sound disk then stalled, and an upload did not.

**Found by:** a tester of the known faults.

**The cause.** As the status says, a node reads no more files while 16 earlier reads have not returned, whichever file system they are in.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because how many reads hang depends on when each job is cancelled.
