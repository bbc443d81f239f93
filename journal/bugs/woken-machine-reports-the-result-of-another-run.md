# woken-machine-reports-the-result-of-another-run

**How it showed.** Paused machines woke in a state that had been deleted and used again, and exited with 0 and the other run's fingerprint.

**Found by:** a tester who followed up others' leads.

**The cause.** `result.json` named no run, and the run's id was compared at only one look in eight.

**The fix.** Every file of a run carries its id, and one with another id is not the run's.

**The test.** `runs_that_have_had_one_state_take_nothing_of_each_other`.

**The cost.** None.
