# solver-forgets-the-products-of-its-orders

**How it showed.** Orders with three sizes of their product got a top-1 of 38 to 41%, where release 0.9.0 had 87 to 95%.

**Found by:** a tester of the learner.

**The cause.** Three numbers fill six bins, and rows that shared five rare features were taken for variants. So the penalties were chosen on unseen products.

**The fix.** The features of number columns no longer count towards those five, beside a text either. Top-1 is now 100%.

**The test.** `test_orders_that_share_the_sizes_of_their_product_are_no_variants`.

**The cost.** True variants that have only numbers in common need `--group-column`. None of 74 real tables lost beyond its error: see [the
journal](../removed-guesses.md).
