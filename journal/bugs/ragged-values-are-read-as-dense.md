# The values of sparse rows were read as dense rows

**How it showed.** With only `--values-column` named, lists of uneven length trained a model in silence.

**Cause.** Values without indices are a dense row, and dense rows may leave out their last zeros.

**Fix.** Training refuses uneven rows if the file has a list of integers that is not read and is exactly as long. Rows of one
length are still dense, because an embedding may stand beside as many token ids.

**Tests.** `test_the_values_of_sparse_rows_are_not_read_as_dense_ones` in `python/tests/test_spark.py`.

**Cost.** None.

**Found by:** a tester.
