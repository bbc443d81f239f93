# one-machines-clock-outvotes-the-rest

**How it showed.** One machine with three nodes and a fast clock outvoted two right machines, and a new job expired.

**Found by:** a tester.

**The cause.** Clocks were counted by node.

**The fix.** They are counted by `--host`.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
