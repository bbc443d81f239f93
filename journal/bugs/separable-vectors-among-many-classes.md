# separable-vectors-among-many-classes

**This bug is open.**

**How it showed.** Twelve large classes that a vector separates were put beside many small ones. With 2,030 of those, top-1 was 94.7, and with 2,100 it was 83.5.

**Found by:** the developers, who had suspected it since [the same fault in fewer classes](../vector-runaways.md#separable-classes).

**The cause.** Over 2,048 classes are screened, and large classes then take smaller steps, so that they do not stray.

**What failed.** We let a block keep as large a share of its step as its window has of the rows. That gave only 85.3, so the step is not the whole cause,
and we took it out again.

Later, with another shuffle, top-1 was 89.5 beside 2,000 small classes and 70.8 beside 2,100. First steps from 0.16 to 10 gave 67 to 74,
and scoring every row 68.7. Then we stopped screening each block that would draw half of the rows anyway, and gave it whole steps. That gave 94.1, and
89 in the place of 55 and 74 beside 2,300 and 3,000. But beside 6,000 it gave 55.9 in the place of 71.2, probably because only some of the rival blocks
qualified. So we took that out too.

**The test.** `test_separable_vectors_among_many_classes`.
