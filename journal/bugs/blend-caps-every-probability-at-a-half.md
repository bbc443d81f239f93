# blend-caps-every-probability-at-a-half

**How it showed.** On 12,000 drawn rows with a text and a vector, 2 of 6 models of release 0.7.0 were 74% right at a mean probability of about 48%. No answer had over 0.5.

**Found by:** a comparison of warm starts with cold ones, in which one cold start was far off. A tester found it too.

**The cause.** A blend's odds compression is a mean over its directions, weighted by their likelihoods. If only an unlikely direction had any, the mean was tiny but not zero.
`1 + c·z` then rounded to 1, so `ln(1 + c·z) / c` made the best class's log-odds 0. We first suspected the search's polynomial, but the fits of a good and a bad seed were nearly equal.

**The fix.** A compression under 10⁻⁹ counts as none. That is done in scoring, so it also mends the models that 0.7.0 has saved.

**The tests.** `a_tiny_compression_is_as_good_as_none`, and the script `no-answer-is-surer-than-a-half`.

**The cost.** Those saved models give other probabilities than before, with the same labels.
