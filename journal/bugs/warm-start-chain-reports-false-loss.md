# warm-start-chain-reports-false-loss

**How it showed.** From about the tenth warm start in a row, the first epoch's loss was false: 0.195 where the truth was
0.505.

**The cause.** Nothing held the scores at any level, so each link passed on the last one's drift. A warm start measures
its first masses against a guess, in a fixed point that saturated silently.

**The fix.** A mass that is too large for the fixed point is now recorded by its logarithm, and the largest of those
stands for their sum. And if the scores have strayed, each lap adds one number to the model's intercepts, which brings
them back. Centring the median row, and raising a screened job's scores, both made the first loss less accurate and were
dropped. The default recipe's first loss still leaves out the calibration, as all its running losses do.

That first fix left the other end: rows whose scores lay far under the parent's own were measured at the floor of the
fixed point, and a loss of 0.761 was reported as 4.01. Masses that are too small are now recorded by their logarithm too.
At both ends the largest class block stands for them all, so with several blocks such a row's loss is too low. That was
[mended later](first-loss-is-low-on-rows-of-another-scale.md), by another kind of sum.

**The tests.** `a_long_chain_of_warm_starts_keeps_its_scores_in_range`, `a_warm_start_measures_rows_whose_scores_are_huge`
and `a_warm_start_measures_rows_whose_scores_are_far_under_its_parents`, in `crates/local/tests/local/optimum.rs`.

**The cost.** A model whose scores have strayed gets other intercepts, with the same probabilities.

[Recipe 5](../recipe-5.md) has the measurements.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
