# spark-json-with-nulls-cannot-be-scored

**How it showed.** Spark's JSON, which leaves out null keys, could be trained on but not scored.

**Found by:** a tester.

**The cause and the fix** are those of [json-lines-file-loses-a-column](json-lines-file-loses-a-column.md).

**The test.** The case of this name in `tests/bugs`.
