# group-column-flattens-the-answers-if-sellers-specialise

**How it showed.** If a class had few sellers, `--group-column` made the answers for new sellers up to 23 points too unsure.

**Found by:** a tester of the learner.

**The cause.** All of a class's rows could be held out, and they still decided the temperature, the penalties and the trials.

**The fix.** `StarvedClasses` says which held-out rows count, for the laps and for every trial. The five draws are now within 2 points. See [the
journal](../rows-that-stand-for-a-query.md).

**The test.** `test_new_sellers_get_true_probabilities_if_a_class_has_few` and `test_a_solved_table_is_not_flattened_by_sellers_that_have_whole_classes`.

**The cost.** Indexing an example block sorts 8 bytes for each row. If every class has just one seller, no row counts, and the job keeps its fixed calibration.
