# hard-data-gets-too-sure-answers

**How it showed.** On 60,000 rows with a weak signal, 25% of the answers were right at a mean probability of 46%.

**Found by:** a tester.

**The cause.** The temperature was a power of the ratio of loss to entropy, which had been tuned on easier data. Even pure noise
got only 1.42.

**The fix.** The model gets the calibration with the least held-out loss: see [the
search](../calibration.md#a-search-in-place-of-a-formula). Now 24.9% are right at 24.6%.

**The test.** `test_a_weak_signal_gives_unsure_answers`.

**The cost.** See that entry. The temperature is at most 9.4, so pure noise in five classes is still given 24%.
