# brief-loss-of-a-volume-below-the-data-ends-a-run

**How it showed.** A volume below the data was away while the rows had to be read again, and the run failed for good.

**Found by:** a tester of the rewritten `run`.

**The cause.** Files that were missing counted as changed once any other was found.

**The fix.** In a folder, only a pinned file that is there and differs is a verdict.

**The test.** The case of this name in `tests/bugs`.

**The cost.** If files are really gone, the machines exit with 1 after five minutes, and not with 2 at once.
