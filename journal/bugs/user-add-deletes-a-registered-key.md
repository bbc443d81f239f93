# `user add` deleted a key that had been registered

**How it showed.** The nodes were paused just after the leader had committed a user's new certificate. The command timed out
and removed the new file, so neither certificate worked.

**Cause.** It removed the file after any error, even one that leaves the outcome unknown.

**Fix.** It removes the file only after a refusal. Otherwise it keeps it, and says what to do if it does not work.

**Test.** `test_user_add_keeps_a_key_that_the_cluster_may_have_registered`.

**Cost.** After such an error, the file must be removed before the command is repeated.

**Found by:** a tester of the operator's tools.
