# The gate misses ids that many new classes have shifted

**How it showed.** With 20 new classes among 300, a fall from 81% to 58% passed in 3 of 6 placements.

**Cause.** The [first fix](gate-misses-a-shift-among-tiny-classes.md) asked for ten classes at one distance, and each new id begins another.

**Fix.** Distances that three classes share are also pooled by their direction.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None in time. Many additions mixed with as many removals can still hide among classes of one or two rows.

**Found by:** a tester.
