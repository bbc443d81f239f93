# machine-without-the-shared-volume-blames-the-command

**How it showed.** A machine that started before the volume with the data and the state was mounted exited with 2.

**Found by:** a tester of the rewritten `run`.

**The cause.** Making the state's folders filled the empty mount point, which was the only sign of a missing volume.

**The fix.** It looks first. If the state and an input are both missing under empty folders, it waits 20 s for them, and then exits with 1.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
