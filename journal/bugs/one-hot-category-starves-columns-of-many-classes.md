# one-hot-category-starves-columns-of-many-classes

**How it showed.** In numbered data of 4,200 classes, a useless one-hot category took top-1 down to 29.0%.

**Found by:** the developers, who had listed it as a known issue.

**The cause.** The trial that sizes the dense columns needs eight rows of every class in a small sample, so such data had none.

**The fix.** It then runs on the rows of 300 classes, which are gathered from as many example blocks as that takes. Top-1 is now 53.1%. See [the
journal](../dense-columns.md#recipe-14-a-few-classes-of-many).

**The test.** `test_a_one_hot_category_does_not_starve_columns_in_large_data` and `test_a_cluster_tries_the_same_few_classes_of_many`.

**The cost.** Two to four processor seconds on one machine, which reads up to 2²⁸ of the data's values.
