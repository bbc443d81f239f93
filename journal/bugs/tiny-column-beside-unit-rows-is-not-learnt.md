# tiny-column-beside-unit-rows-is-not-learnt

**How it showed.** A useful column of 1e-4 beside WordNet's tf-idf left top-1 at 72.0%. In other units it gave 84.6%.

**The cause.** Rows of length 1 were never sampled, and a tiny column does not change their length.

**The fix.** A second sample takes those rows of length 1 that have a value far under the others, or are slightly too long.
If the other rows call for no rescaling, or are so few that they may only be those with spikes,
its tiny columns are scaled up, muted and limited as anywhere else. No other
column is touched. To sample every such row would have cost all tf-idf data a summary of 1.5 MiB for each piece.

Those rows are chosen for a tiny value, so a column may look tinier than it is. It is believed only if the sample stands
for most of its rows, and the others have no large value or are very few. The first version compared the largest value
with the usual one, and scaled up 64 times a column that was 0.6 in two rows of five.

**The tests.** `a_tiny_column_beside_rows_of_length_one_is_learnt` and `spikes_do_no_harm_beside_rows_of_length_one`, in
`crates/local/tests/local/known_truth.rs`. `a_column_that_is_large_in_many_rows_of_length_one_is_left_alone` guards the
other side.

**The cost.** Dense rows of length 1 now have a sample and a search for columns, as other dense rows do. Data with both
kinds of row can have two samples. Data with such a column gets another hash.

[Recipe 5](../recipe-5.md#limits-rows-of-length-1-and-floating-sums) has the measurements.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
