# `sample_weight` replaced a column of that name

**How it showed.** With `sample_weight=` given, a feature column called `sample_weight` was overwritten by the weights.
A later warm start could also take such a column for its weights.

**Cause.** The weights were put into the table under that fixed name.

**Fix.** Underscores are added to the name until the table has no such column. A warm start chooses again if the name
that it inherits is now that of a feature. A column that holds the weights themselves, and is no feature, keeps its
name. The first version of the fix renamed it, and a warm start then silently trained without weights.

**Test.** `test_sample_weight_leaves_a_column_of_that_name_alone` and
`test_a_warm_start_reads_the_column_sample_weight_only_if_it_held_the_weights`, in `python/tests/test_tables.py`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
