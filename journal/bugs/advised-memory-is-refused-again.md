# The advised memory was refused again

**How it showed.** A table with 8,000 long labels was refused seven times in a row, each time on the memory that the last
refusal had advised.

**Cause.** Each refusal named the need of the one step or check that had failed first.

**Fix.** Admission searches for the least memory that passes all its checks together: the metadata, the slices and every
step, now with those of the shuffle. It also says if disk is lacking. A refusal that comes before the rows are counted
waits until every piece has been tried. It covers the neediest piece, and the summary of them all. That summary's size is
estimated from the 32 lowest hashes of each piece's labels, because adding the pieces up would be far too much where they
share their labels. The table now gets one refusal, which advises 197 MiB where 157 MiB is the least.

**Tests.** `the_advice_for_many_long_labels_covers_every_step` in `crates/cli/tests/retrain/advice.rs`, and
`the_memory_that_a_refusal_advises_is_enough_and_not_far_more` in `crates/leader/src/queue/tests.rs`.

**Cost.** Such a refusal comes only after all the files have been read.

**Left.** What training needs follows from the numbers of features and non-zeros, and nodes that cannot count the rows
cannot know those. That was taken up in [early-advice-is-not-enough](early-advice-is-not-enough.md).

**Found by:** the review of commit 6c4962e that made the list of known bugs.
