# slowly-learnt-table-gets-flat-answers

**How it showed.** With a category and two related prices, answers were 61% right at a stated 36%.

**Found by:** a tester.

**The cause.** The category and two bins of each price are five features, which is enough for the key of a group of variants. The rows in one such cell agreed on their label, so whole
cells were held out, and the model was judged on regions in which it had seen nothing. The first guess, that the weights were still poor when they were measured, was wrong.

**The fix.** If the data has number columns, variants must also agree on their rarer features' values. The mean probability is now 2 points over the top-1. And in a table without texts or vectors,
[recurrence](../repeated-rows.md#rows-that-recur) is counted on the categories, so rows that share those by chance are not all held out together.

**The test.** The script of this name.

**The cost.** Beside a number column, texts that differ in a common word no longer count as variants.
