# distant-groups-make-answers-too-unsure

**How it showed.** Vector classes in distant groups were 89% right at a mean probability of 52%.

**Found by:** a tester.

**The cause.** Such classes need a temperature of about 0.25. The formula gave 0.82, and could not go under 0.5.

**The fix.** See [the search](../calibration.md#a-search-in-place-of-a-formula). The log-loss fell by over half.

**The test.** `test_classes_that_need_large_weights_give_sure_answers`.

**The cost.** See that entry. With groups three times as far apart again, the weights do not converge. Top-1 is then under 70%,
and the answers stay too unsure.
