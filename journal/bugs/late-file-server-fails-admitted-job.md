# A late file server failed an admitted job

**How it showed.** After a power cut the nodes were back 40 s before their volume, and the job failed as bad input.

**Cause.** Files that no node saw for ten failure timeouts counted as changed.

**Fix.** That time does not run while no node sees any file and one has an I/O error or an empty nearest folder, which is what a mount point
looks like. Waiting in every case would never end a job whose files were deleted.

**Test.** The case of this name in `tests/bugs`.

**Cost.** A job whose files are deleted before it trains, leaving an empty folder, waits until it is cancelled. Its status says for what.

**Found by:** a tester.
