# earlier-parent-keeps-another-encoders-weights

**How it showed.** On 6,000 new rows from another encoder, a warm start from a parent of 0.6.0 or 0.7.0 had a top-1 of 37%, against 43% cold.

**Found by:** a comparison of warm starts with cold ones, over parents of three releases. It was made for a tester's report of 29% against 40% from a parent of 0.6.0 with vectors of uneven
length. That did not repeat with four spreads of the lengths and seven sizes of parent and child.

**The cause.** The [sketch of the classes' means](warm-start-keeps-another-encoders-weights.md) was read only from a parent of the present recipe, so each new recipe would switch that check off.

**The fix.** It is read from any parent that has it. A parent with vectors and no sketch is dropped, unless it had twice the child's rows.

**The test.** `test_a_parent_of_an_earlier_release_is_dropped_for_another_encoder`.

**The cost, and what is left.** A sound parent of 0.6.0 is dropped too, which cost 0.2 points on those sizes. One with twice the rows is kept in either case. With another encoder, a child of a fifth of its rows then gets 16% against 27% cold.
With the same encoder, a child of 600 rows had 31% against 20%. Only scoring the rows with the parent could tell the two apart, and the schedule is fixed before that.
