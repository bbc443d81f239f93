# A Parquet map was read as the list of its keys

**How it showed.** `--values-column` on a map trained on the indices as values.

**Cause.** A name matched the first column up to two levels below it.

**Fix.** A name now means a field of the schema, and a list must be stored in exactly one column. A map from integers to
numbers that `--values-column` names gives both the indices and the values. Any other map is refused.

**Test.** `a_map_gives_indices_and_values_and_is_no_list`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
