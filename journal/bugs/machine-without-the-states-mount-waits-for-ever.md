# machine-without-the-states-mount-waits-for-ever

**How it showed.** A machine without the state's mount led a run of its own for ever. If the mount came later, it said that the state had been deleted.

**Found by:** a tester of the rewritten `run`.

**The cause.** It cannot tell a new state from a missing volume, and took any other job in that place for a deletion.

**The fix.** A machine that made its state under an empty folder exits with 1 if no other has come in 15 minutes. If it finds another job on another volume, it exits with 1 at once, and says why. The tester's script wants an exit within 45 s, which would also end the first machine of a sound run whose others are slow to come.

**The test.** `only_a_lasting_absence_from_a_volume_that_is_there_ends_the_run` has the late mount. `a_machine_that_may_have_a_state_of_its_own_does_not_wait_for_ever` has the limit.

**The cost.** A sound run whose state is under an empty folder loses its first machine if no second comes in 15 minutes.
