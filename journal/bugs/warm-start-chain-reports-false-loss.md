# warm-start-chain-reports-false-loss

**How it showed.** From about the tenth warm start in a row, the first epoch's loss was false: 0.195 where the truth was
0.505.

**The cause.** Nothing held the scores at any level, so each link passed on the last one's drift. A warm start measures
its first masses against a guess, in a fixed point that saturated silently.

**The fix.** A mass that is too large for the fixed point is now recorded by its logarithm, and the largest of those
stands for their sum. And if the scores have strayed, each lap adds one number to the model's intercepts, which brings
them back. Centring the median row, and raising a screened job's scores, both made the first loss less accurate and were
dropped. The default recipe's first loss still leaves out the calibration, as all its running losses do.

**The tests.** `a_long_chain_of_warm_starts_keeps_its_scores_in_range` and
`a_warm_start_measures_rows_whose_scores_are_huge`, in `crates/local/tests/local/optimum.rs`.

**The cost.** A model whose scores have strayed gets other intercepts, with the same probabilities.

[Recipe 5](../recipe-5.md) has the measurements.
