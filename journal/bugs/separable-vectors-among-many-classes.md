# separable-vectors-among-many-classes

**How it showed.** Twelve large classes that a vector separates were put beside many small ones. With 2,030 of those, top-1 was 94.7, and with 2,100 it was 83.5.

**Found by:** the developers, who had suspected it since [the same fault in fewer classes](../vector-runaways.md#separable-classes).

**The cause.** Over 2,048 classes are screened, and large classes then take smaller steps, so that they do not stray. But the greater cause was
*thinning*: a block scores one in eight of a large neighbour's rows, at eight times the mass. A row pushes by at most 1, so at the border of two large classes the pushes fell short of the pulls.

**What failed.** We let a block keep as large a share of its step as its window has of the rows. That gave only 85.3, so the step is not the whole cause,
and we took it out again.

Later, with another shuffle, top-1 was 89.5 beside 2,000 small classes and 70.8 beside 2,100. First steps from 0.16 to 10 gave 67 to 74,
and scoring every row 68.7. Then we stopped screening each block that would draw half of the rows anyway, and gave it whole steps. That gave 94.1, and
89 in the place of 55 and 74 beside 2,300 and 3,000. But beside 6,000 it gave 55.9 in the place of 71.2, probably because only some of the rival blocks
qualified. So we took that out too.

**The fix.** A block thins only a class that has over eight times the block's own rows. And no class's step falls below that of a class of eight times the mean size.
Cells have top-1 from one run. Beside 2,000 small classes nothing is screened, and it is 90.7.

| Small classes | 2,100 | 3,000 | 6,000 |
|---|---|---|---|
| Before | 70.8 | 73.7 | 71.4 |
| Whole steps for the large classes, alone | 65.9 | 63.1 | 71.0 |
| Thinning only from four times the block's rows, alone | 87.6 | | 87.4 |
| **Now** | 91.0 | 91.1 | 90.7 |

Whole steps for all classes cost 400,000 listings in 10,000 classes 0.35 points, and 2.3% of log-loss.

**The test.** `test_separable_vectors_among_many_classes`.

**The cost.** Blocks of large classes score more rows, which we did not time. Those listings' vectors went from a top-1 of 66.62 to 66.69, and from a log-loss of 1.746 to 1.755.
1.2 million in 2,200 classes went from 73.16 to 73.30, and from 1.313 to 1.311.
