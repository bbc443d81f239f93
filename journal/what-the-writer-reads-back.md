# Four suspected faults that are what a table's writer reads back

A table should give the rows that its writer would read back, or a refusal that names the cause. These were suspected of breaking that rule,
and were left as they are.

| Case | What rotamax does | Why it stays |
|---|---|---|
| A key is renamed halfway through one file of JSON Lines | The column is null in the later rows | Spark leaves out the key of a null, so a table with two columns that exclude each other has the same bytes. Arrow reads the same rows, as `test_a_key_that_changes_within_a_file_gives_the_rows_that_arrow_reads` shows. A refusal would leave such an export no way to be read. |
| Files with Spark's names are added to a stream's folder, without `_SUCCESS` | They are left out | Spark reads only the files in `_spark_metadata`. A killed driver's leftovers have the same names, and [must be left out](bugs/spark-stream-leftovers-double-rows.md). |
| A stream's old partitions are deleted, and its log still lists them | The whole stream is refused, with the name of a missing file. The remaining partitions can be named | Spark fails on the missing file too. Passing over it would also pass a copy that has lost files. |
| Some training dictionaries have `titel` for `title` | The column is missing in those rows | pandas makes the same frame of them. Refusing a key that is spelt nearly like a column, and never beside it, was tried and undone: a tester's `weight` of food was taken for the `height` of furniture. |

## Exact rules of release 0.11.0

- The `part-` files of one folder, with its partitions, count as one file for that, as do shards whose names differ only in their
  numbers. One of those that lacks the key is refused if it has another that the rest do not, which may be a new name. So is a
  query from a pipe that has a new key and none of the model's.
