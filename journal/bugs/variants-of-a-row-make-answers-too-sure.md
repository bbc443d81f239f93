# variants-of-a-row-make-answers-too-sure

**How it showed.** With each title listed in four sizes, 44% of the answers were right at a mean probability of 78%.

**Found by:** a tester.

**The cause.** A held-out row's variants had been learnt.

**The fix.** Rows that share their rarer features or their vectors are held out together: see
[Groups](../repeated-rows.md#groups-in-place-of-counts). The log-loss fell by 30%.

**What failed.** At first two shared rare features made a group. A postcode and its town did so too, which raised the log-loss of
such a table by 148%.

**The test.** `test_variants_of_a_row_are_held_out_together`, and `test_rows_that_share_only_a_postcode_are_not_held_out_together`
for the opposite.

**The cost.** If the size is a word of the text, its pairs of words are rare too. The mean probability is then still about 16
points too high, where it was 29.
