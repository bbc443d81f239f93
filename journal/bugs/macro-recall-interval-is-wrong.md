# macro-recall-interval-is-wrong

**How it showed.** The 95% interval of the change in macro recall missed the truth in 30% of test sets with two labels, and `--fail-if-worse`
failed a tenth of the models that were no worse. Yet a fall from 77% to 52% on 50,000 rows was `unclear`, and passed.

**Found by:** a tester of the clients.

**The cause.** The labels' recalls were taken for a sample, with the normal quantile. So the spread between a few labels stood in for the luck of
the rows, and the loss of one label could never be significant.

**The fix.** The variance comes from the rows within each label. That of the change is McNemar's, which holds for a label with one row too.

**The tests.** `the_interval_of_a_change_in_macro_recall_covers_the_truth_for_any_number_of_labels` and
`test_compare_notices_that_one_of_two_labels_is_no_longer_found`.

**The cost.** The intervals of macro recall, and so some verdicts of `--fail-if-worse`, differ from those of earlier builds.

**What remains.** A tester of the fix found that a label none of whose rows has changed counts as certain. With few labels and at most twenty rows
of the rarest, the interval missed the truth in 15 to 86% of test sets, as it did before, but never failed the gate by itself. Adding a variance for the
rarest label was tried in simulation. It covers the truth, but one label with a row or two then hides another's collapse, which is the worse bug. That
is `rare-label-seems-certain`, whose test is expected to fail.
