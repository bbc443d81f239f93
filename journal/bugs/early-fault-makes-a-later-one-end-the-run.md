# early-fault-makes-a-later-one-end-the-run

**How it showed.** A fault that a run had got past five minutes earlier made its next one end every machine. It was never released.

**Found by:** a tester of the rewritten `run`.

**The cause.** Followers took over the leader's streak of faults, and never heard of its end. A streak was also judged by its age alone.

**The fix.** Every bulletin says what the streak is, and giving up takes five faults as well as five minutes.

**The test.** `a_leader_gives_way_to_one_that_gives_up_in_the_end`.

**The cost.** None.
