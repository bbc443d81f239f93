# parquet-list-is-missed-in-silence

**How it showed.** A model of `indices` and `values` had a top-1 of about 0.75. It scored the same file with the column `index`
as dense rows (0.21), and with `value` as all ones (0.45), and said nothing.

**Found by:** a tester of the clients.

**The cause.** Each file may leave out either default column, and the model did not record which ones it had read.

**The fix.** The summary notes the lists that all the Parquet files have, and the model keeps them as `had_values` and
`indexed_width`. A warm start inherits those unless it names a list. A file without `values` is then refused. A file without
`indices` is refused at the first row that is too short to be dense, so a dense file still serves a sparse model.

**The test.** `a_model_and_its_children_refuse_a_file_that_lacks_one_of_its_lists`.

**The cost.** The protocol, the records and the summary have new fields. Such a model refuses dense rows that leave out their last
zeros, and a file that leaves out `values` because all are 1. Saved models, and models of LIBSVM or of a matrix, had no such
columns to remember, and read each Parquet file by what it has.
