# leaders-fast-clock-locks-users-out

**How it showed.** A leader whose clock was two hours ahead refused a certificate that had an hour left.

**Found by:** a tester.

**The cause.** It went by its own clock alone.

**The fix.** If its own clock would refuse, it takes that of most machines which it has heard.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
