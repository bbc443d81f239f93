# recurring-rows-get-too-unsure-answers

**How it showed.** New orders of 1,000 known products were all right at a stated 14%, against 99.5% in 0.6.0.

**Found by:** a tester of recipe 9's fixes, which caused it.

**The cause.** Equal rows were always held out together, so the temperature was fitted on unseen products alone.

**The fix.** Ingest counts how often rows, texts and vectors occur. If independent draws can explain the counts, a share of the groups is held out row by
row: see [Rows that recur](../repeated-rows.md#rows-that-recur). The stated probability is now 99.6%.

**The tests.** The script of this name, and `test_orders_of_known_products_get_sure_answers`.

**The cost.** A join whose counts look like chance gets surer answers than under recipe 9. That entry has the figures. A summary of rows takes up to 32 KiB more.
