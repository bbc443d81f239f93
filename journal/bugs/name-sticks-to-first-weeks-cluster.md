# name-sticks-to-first-weeks-cluster

**How it showed.** Short-lived clusters trained `weekly` into one archive. A standing cluster that had come after week 1 still answered from week 1 after week 3. The fix of names caused this, and a tester of that fix found it.

**Found by:** a tester.

**The cause.** What a cluster had found in the archive always outranked what came later.

**The fix.** A cluster that has no model of its own cannot tell the next week's from a trial, so it refuses the name and gives both addresses.

**Not taken.** Following the newest would let a trial take a name from a cluster that has just moved.

**The test.** The case of this name in `tests/bugs`.

**The cost.** Such a cluster must be given the model's address.
