# Ids from a Delta partition were spelt otherwise

**How it showed.** Ids that were times ended in `.000000` only if the table was partitioned by them.

**Cause.** A partition's value was passed on as the log's text.

**Fix.** It keeps its column's type, and becomes the id that a Parquet column would give.

**Test.** `test_ids_keep_their_types`.

**Cost.** A piece's record has the type of each partition column.

**Found by:** a reader of the known faults that had no test.
