# unwritable-mount-point-gives-the-status-that-fails-the-job

**How it showed.** A machine exited with 2 if the state's mount point was empty and read-only, or if it lacked the mount of the label map.

**Found by:** a tester of the rewritten `run`.

**The cause.** Both errors counted as the command's.

**The fix.** A state that cannot be made gives 1. So does a missing file of the command, once the run has begun.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
