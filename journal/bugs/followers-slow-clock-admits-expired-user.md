# followers-slow-clock-admits-expired-user

**How it showed.** Of two machines, the follower's slow clock overruled a right leader, and an expired certificate was accepted.

**Found by:** a tester.

**The cause.** The fix of [leaders-fast-clock-locks-users-out](leaders-fast-clock-locks-users-out.md) took the lower median.

**The fix.** Only more than half of the heard machines overrule the leader.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
