# A drained leader won the next election too

**How it showed.** `drain_returns_when_nodes_can_go_and_refuses_what_cannot_be_held` failed once. The leader had resigned, and led again 0.2 s later.
`cluster drain` then returned, though that node still led.

**Cause.** A leaving node leaves an election to the others for two failure timeouts. A new cluster's nodes also wait before their first election, and one
clock timed both waits. So for under a second, about three seconds after the first election, the leaving node took its wait to be over.

**Fix.** The wait of a leaving node has a clock of its own.

**Test.** `a_drain_just_after_the_first_election_hands_on_the_lead`, which fails without the fix. Its first form passed either way: with no job
to hand on, the leader resigns before any node has heard that it is leaving, and each winner then resigns in turn.

**Found by:** a test, on a busy machine.
