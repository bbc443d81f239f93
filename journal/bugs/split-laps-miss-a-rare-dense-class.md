# split-laps-miss-a-rare-dense-class

**How it showed.** A class of 200 rows among 1.6 million dense ones had a recall of 72%, and 90% with whole laps.

**Found by:** the developers, who had listed it as a known issue.

**The cause.** Every feature of dense data is common, so the parts' changes are averaged. Each part had three of the class's rows.

**The fix.** In dense data, a class with under 64 rows in a part takes a larger step, by up to the root of the parts. Its recall
is now 89%. On 100 such rows in 800,000, a test set of which they are a fifth gained 3.1 points.

**What failed.** Adding up the parts' changes, as for rare features, diverged: the class got either every row or none.

**The test.** `test_a_rare_class_is_learnt_in_split_laps_of_dense_data`.

**The cost.** None was measured. Vector columns are not changed.
