# ended-run-leaves-its-rows-on-the-machine

**How it showed.** Rows stayed on machines whose state was deleted, and on one that was started again after the end.

**Found by:** a tester who followed up others' leads.

**The cause.** Only the exit with a result removed the folder.

**The fix.** Every exit after which the run cannot go on removes all of the run's folders that no process uses.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
