# separable-vectors-among-many-classes

**This bug is open.**

**How it showed.** Twelve large classes that a vector separates were put beside many small ones. With 2,030 of those, top-1 was 94.7, and with 2,100 it was 83.5.

**Found by:** the developers, who had suspected it since [the same fault in fewer classes](../vector-runaways.md#separable-classes).

**The cause.** Over 2,048 classes are screened, and large classes then take smaller steps, so that they do not stray.

**What failed.** We let a block keep as large a share of its step as its window has of the rows. That gave only 85.3, so the step is not the whole cause,
and we took it out again.

**The test.** `test_separable_vectors_among_many_classes`.
