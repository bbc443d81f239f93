# A paused command blamed the cluster

**How it showed.** After a pause of 25 s, 11 of 40 exports failed with "the cluster does not answer", although the documents
allow four minutes.

**Cause.** A request to the leader counted plain elapsed time, so it had run out when the process woke.

**Fix.** The timer wakes every 2 s, and does not count a sleep that lasted far longer. A request also gets at least 2 s,
even if a pause has used up the command's time.

A tester of the fix found two holes. A pause before the timer's first sleep still counted, in 2 of 250 commands, so the gaps
are now measured from the request's start. That moment is too brief for a test to aim at. And `cluster recover` has a limit of
its own, towards which one try now counts for at most half.

**Test.** `test_a_paused_command_does_not_blame_the_cluster` and `test_a_paused_recovery_goes_on_trying`.

**Cost.** A command of several requests can take up to 2 s more for each before it gives up.

**Found by:** a tester of the clients and connectors.
