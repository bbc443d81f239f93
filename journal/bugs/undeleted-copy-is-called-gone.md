# undeleted-copy-is-called-gone

**How it showed.** A node could not remove a copy, and never offered it again. A catalogue was then called gone.

**Found by:** a tester.

**The cause.** It is the simulator's seed 8415777, on real processes.

**The fix.** A copy whose removal fails stays listed.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
