# A file of JSON Lines lost a column in silence

**How it showed.** A column that one file nested or lacked was null in all its rows. Queries had the opposite fault, reported
as `spark-json-with-nulls-cannot-be-scored`: they refused each row from which Spark had left out a null.

**Cause.** Training took every absent key for a null, queries took none, and neither looked into objects.

**Fix.** Both now have one rule. `outer.inner` is looked up, and an absent key is a null if another row of its table has it.
A table is one file, or the `part-` files of one folder, because one of Spark's parts may have only nulls.
`sources/src/read/table_doubts.rs` merges that over pieces. JSON that real Spark wrote, with a struct and such a part, gave
its Parquet's model.

**Tests.** `test_a_key_may_be_nested_or_left_out_but_some_row_of_each_table_has_it` in `python/tests/test_spark.py`.

**Cost.** A query's misspelt key is refused after its last row, and not at its first. If only some rows misspell it, those
are nulls, as in training.

**Found by:** a tester.
