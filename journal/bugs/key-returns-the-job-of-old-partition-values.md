# A key returned the job of a partition's former values

**How it showed.** An uploaded table that maps its columns renamed a partition's value, and the same `--key` returned the old job.

**Cause.** Uploads were compared by their bytes and their folders' names, and not by the log's values.

**Fix.** `Piece::has_columns_of` compares those too.

**Test.** `test_a_key_notices_another_partitions_value`.

**Cost.** None.

**Found by:** a tester of Delta and Iceberg tables.
