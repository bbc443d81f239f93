# `sample_weight` replaced a column of that name

**How it showed.** With `sample_weight=` given, a feature column called `sample_weight` was overwritten by the weights.
A later warm start could also take such a column for its weights.

**Cause.** The weights were put into the table under that fixed name.

**Fix.** Underscores are added to the name until the table has no such column. A warm start chooses again if the name
that it inherits is now that of a feature.

**Test.** `test_sample_weight_leaves_a_column_of_that_name_alone`, in `python/tests/test_tables.py`.

**Cost.** None.
