# tune-does-not-warn-of-copies-in-many-rows

**How it showed.** `tune` warned of copies among its held-out rows with `--memory 2GiB`, but not with 96 MiB.

**Cause.** It counted copies in the rows that it kept. Since its memory was bounded, it keeps none if they are many.

**Fix.** Rows that are not kept are read once more. The distinct ones are estimated from their 16,384 smallest hashes,
whether or not the rows are kept, so the warning does not depend on the memory.

**Tests.** `test_tune_warns_of_copies_in_rows_that_it_does_not_keep`, and `copies_are_counted_in_a_fixed_memory`.

**Cost.** One more reading of the files for each set of features, if the held-out rows are not kept.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
