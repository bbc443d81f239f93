# folder-moved-in-after-the-pin-changes-a-runs-model

**How it showed.** A partition's folder was renamed into the data after the pin, and the run learnt its rows. It was never released.

**Found by:** a tester of the rewritten `run`.

**The cause.** Renaming a folder leaves its files' times alone, so they seemed to have been overlooked, and the pin was made again.

**The fix.** Times alone never cause a new pin. That needs the leader to lack, now, a file that another machine has. If the leader has it too, the pin stands if the file or its folder has changed since, and the run is refused otherwise.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
