# one-more-bin-spoils-a-short-warm-start

**How it showed.** Two coordinates in 40 regions gained 2% more rows, and went from 11 bins to 12. The warm start had a top-1 of 79.4, and a cold one 96.1.

**Found by:** a tester.

**The cause.** Each weight was copied to the nearest new centre, and one bin got none. Only a far larger change of the bins made the parent outdated.

**The fix.** The child takes the parent's score at each of its own centres, whatever the two have for bins, trends and scales. That alone gave 93.8, because other
centres cannot hold the same corners. So the parent is also outdated if the columns that were cut anew make up half of a row's length. Top-1 is now 96.1.

**The test.** The script of this name, and `test_a_weighted_sum_outlasts_a_warm_start_and_a_compact_file`.

**The cost.** A table that is mostly bins trains in full in such a week.
