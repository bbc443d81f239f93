# serve-reads-values-differently

**How it showed.** With status 200, `serve` got 5 of 40 rows right where `predict` got all, for categories that were
32-bit floats over 2^24. It got 1 of 40 for integers of 22 digits in JSON, and for texts with a tab that were sent as the
model's metadata asked.

**The cause.** An FP32 element was widened, where a file's reader takes its shortest spelling. The JSON parser rounded long
numbers. And a model of one text column listed the input `rows`, in which all before a tab is a label.

**The fix.** FP32 elements go through the same function as Parquet's. A JSON number that a float may round is passed on as
text, so it means what it does in CSV. Every model of a table lists its columns, and a text column that is itself called
`rows` is read as a column.

**The test.** `test_a_large_float32_is_the_category_that_it_is_in_parquet` and the two after it, in
`python/tests/test_serve.py`.

**The cost.** The metadata of a model of one text column has changed, although `rows` is still accepted. A table's row in
JSON is scanned once more, which was not timed.

**Found by:** a tester of the clients and connectors.
