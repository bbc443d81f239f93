# A table of numbers crashed nodes and failed its job

**How it showed.** 260,000 rows of 40 number columns in 2,600 classes were admitted on four nodes of 128 MiB, aborted three of them, and failed.

**Found by:** a tester of the core.

**The cause.** Scattering reserves memory by a chunk's unpacked size. That counted a number as its 5 stored bytes, but it becomes three non-zeros, in the run and again in the classes' sample.

**The fix.** A number counts as the three occurrences that it becomes. The multiplier is unchanged.

**The test.** `a_number_counts_as_the_non_zeros_that_it_becomes`.

**The cost.** A table of only numbers is cut into up to four times as many chunks.
