# `--local-parts` ordered paths with `..` differently

**How it showed.** `a.csv ../zz/b.csv` gave another model than `train` did.

**Cause.** The leader sorted the nodes' lists by the names as they were written.

**Fix.** It sorts them, and finds repeated parts, by `Part::full_name`, as the listing does.

**Test.** `local_parts_have_the_order_and_the_format_that_train_gives_them`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
