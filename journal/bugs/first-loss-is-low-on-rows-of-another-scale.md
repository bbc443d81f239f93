# first-loss-is-low-on-rows-of-another-scale

**How it showed.** With several class blocks, a warm start reported a first loss of 1.83 where the truth was 2.56. On rows
that were multiplied by 1,000 it reported 131 for 1,663, even with one block.

**The cause.** [Masses beyond the fixed point](warm-start-chain-reports-false-loss.md) were recorded by their logarithm, and
the largest stood for the sum. That logarithm also stopped at 2,048.

**The fix.** A warm start's first epoch has a sum of its own, in `crates/kernel/src/floating_sum.rs`. It keeps integer sums
at two neighbouring scales. When a larger mass arrives, the coarser sum takes over, so no sum is rounded and the order
does not matter. It fits in the same 8 bytes, because the true class's score gives up 10 bits.

Rounding each mass to the nearest unit lost 5% of a sum of 4,096 masses, so they are rounded at random. To keep the old
bits for rows in range was not possible, since a mass near the boundary must count on both sides of it.

**The tests.** `a_warm_start_adds_up_the_class_blocks_at_any_scale` in `crates/local/tests/local/optimum.rs`, the unit
tests of the sum, and `test_a_cluster_clamps_and_measures_as_one_machine_does`.

**The cost.** Every warm start gets other bits. The old codes stay, only so that `audit` can check those of e5a49b2c. The
default recipe's first loss is still an estimate from the classes that were scored, without the calibration, as all its
running losses are. On WordNet's tf-idf it was 0.82 for a true 1.00, and 5.7 for 7.5 on those rows divided by 100.
Scores beyond ±1,000,000 count as that, in this epoch as in every other.

[Recipe 5](../recipe-5.md#limits-rows-of-length-1-and-floating-sums) has the measurements.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
