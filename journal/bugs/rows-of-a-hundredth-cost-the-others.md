# rows-of-a-hundredth-cost-the-others

**How it showed.** With half of 4,000 vectors at a weight of 0.01, top-1 was four points lower than without them. Weights that decay with age lost up to 7 points against 0.7.0.

**Found by:** the developers and a tester, after [the fix for light rows](light-rows-spoil-the-others.md).

**The cause.** One weight had to count as one copy for the whole job. A light one made the heavy rows overshoot, and a heavy one left the light rows unlearnt.

**The fix.** [Light rows teach first](../row-weights.md#light-rows-teach-first), and the true weights then decide. That entry has the figures and the failed attempts.

**The tests.** `test_rows_of_a_hundredth_cost_the_others_nothing`, `test_old_rows_still_teach_when_weights_decay` and `test_heavy_rows_outvote_light_ones_that_contradict_them`.

**The cost.** If half the rows of a text have a weight of 0.001 and random labels, top-1 is 1.3 points lower than before, and still 4 to 8 over 0.7.0's.
