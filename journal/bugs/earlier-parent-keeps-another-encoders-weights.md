# earlier-parent-keeps-another-encoders-weights

**How it showed.** On 6,000 new rows from another encoder, a warm start from a parent of 0.6.0 or 0.7.0 had a top-1 of 37%, against 43% cold.

**Found by:** a comparison of warm starts with cold ones, over parents of three releases. It was made for a tester's report of 29% against 40% from a parent of 0.6.0 with vectors of uneven
length. That did not repeat with four spreads of the lengths and seven sizes of parent and child.

**The cause.** The [sketch of the classes' means](warm-start-keeps-another-encoders-weights.md) was read only from a parent of the present recipe, so each new recipe would switch that check off.

**The fix.** It is read from any parent that has it. A parent with vectors and no sketch is dropped, unless it had twice the child's rows.

**The test.** `test_a_parent_of_an_earlier_release_is_dropped_for_another_encoder`.

**The cost, and what was left.** A sound parent of 0.6.0 is dropped too, which cost 0.2 points on those sizes. One with twice the rows is kept in either case. With another encoder, a child of a fifth of its rows then gets 16% against 27% cold.
With the same encoder, a child of 600 rows had 31% against 20%. Only scoring the rows with the parent could tell the two apart, and the schedule is fixed before that.

## The parent's weights stand for its means

That last guess was wrong. A class's weights point roughly towards its mean, and the sketch is linear. So the job now reads such a parent's class blocks
once more, sketches their weights, and compares that with its own sketch. The cosines were 0.26 to 0.97 for the same encoder, on drawn vectors and on two
projections of WordNet. For another they were within 0.08 of zero, except with two classes.

At first only the column was learnt afresh. Beside a text, that gave 47.7 against a cold start's 55.1. So we had the job start cold, but [undid that](same-encoder-is-taken-for-another.md) beside sparse features.

Cells have top-1 from one run. The parent has 10,000 rows, and the child 500.

| Data | Cold | The same encoder, before and now | Another, before and now |
|---|---|---|---|
| Drawn | 27.1 | 43.5, 43.5 | 22.5, 27.1 |
| Direction `k` scaled by `1 / √k` | 27.2 | 43.5, 43.5 | 17.7, 27.2 |
| By `1 / k` | 22.0 | 43.7, 22.9 | 6.5, 22.0 |
| `wordnet-topics` | 37.7 | 41.3, 41.4 | 35.8, 37.7 |
| Two classes | 94.0 | 94.7, 94.7 | 93.2, 93.2 |

The third line is the cost: where a few directions dwarf the rest, weights and means have little in common, and a sound parent of 0.6.0 is dropped.
The test is `test_only_another_encoder_gives_a_cold_start`.
