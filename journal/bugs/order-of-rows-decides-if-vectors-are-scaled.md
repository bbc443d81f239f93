# order-of-rows-decides-if-vectors-are-scaled

**How it showed.** If vectors occurred with two labels, the same 140 rows in two orders gave two models.

**Found by:** a tester of the core.

**The cause.** A full sample of vectors refused its own last hash, so that vector kept whichever label came first.

**The fix.** It accepts an equal hash. The samples of rows, of classes and of texts did already, and that of numbers keeps no label.

**The test.** `the_order_of_the_rows_does_not_decide_the_label_of_the_last_sampled_vector`.

**The cost.** None.
