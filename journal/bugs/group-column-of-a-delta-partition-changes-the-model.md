# A partition of timestamps gave other groups than its export

**How it showed.** A Delta table that was partitioned by its `--group-column` gave another fingerprint than its Parquet export.

**Cause.** The log spells a time with `.000000`, and a group was a hash of the cell as it was written.

**Fix.** `standard_value` gives a cell its standard spelling, or nothing for a missing mark. See
[cell-values.md](../cell-values.md).

**Test.** `every_spelling_of_a_value_or_of_a_gap_means_the_same`.

**Cost.** Such jobs give other models.

**Found by:** a tester of Delta and Iceberg tables.
