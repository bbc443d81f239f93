# A restart sent answers to a mount point

**How it showed.** With `--local-parts`, one node restarted unmounted, and the folder ended with `_SUCCESS` and two thirds of the
answers.

**Cause.** A machine that had lost the staged answers made the folder again, and no other could check it.

**Fix.** A machine that has had the folder must find its staging folder again.

**Test.** `tests/bugs/cases/restart-sends-answers-to-a-mount-point.py`.

**Cost.** If a machine with its own folder really loses that, the job fails.

**Found by:** a tester, in a fix that had not been released.
