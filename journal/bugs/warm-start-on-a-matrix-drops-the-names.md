# warm-start-on-a-matrix-drops-the-names

**How it showed.** A parent was trained on a frame, and its child on the same rows as a bare matrix or a LIBSVM file. The
child read a frame with reversed columns by position, and top-1 fell from 99.7% to 59.7%.

**The cause.** A model's feature names came only from its own data.

**The first fix.** Python gave a matrix of the same width its parent's names. That turns off the check that the columns
have not been renumbered, so it left out sparse matrices, and it could do nothing for files.

**The fix.** A child without names takes its parent's after ingest (`inherited_names.rs`). Its catalogue marks them as
inherited, so features are still matched and checked by index. If the data has another width, a column may have come or
gone anywhere, or a file may count from 1. The names may then be false, so the child takes none. It keeps them only to
refuse a table that has them in other places, and passes them on. A file does not say how wide it is, so it must reach from
the parent's first common column to its last. At first the common columns were only counted, which gave false names to a file
that lacked a rare first column.

On a cluster, the step that makes the schedule also saves the model's own header, and makes it again if it is lost. The
names could not go into the data set, because `--data-of` shares that between jobs with other parents, or with none.

**The tests.** `test_a_warm_start_on_a_file_or_a_sparse_matrix_keeps_its_parents_names` and the three after it, in
`python/tests/test_numbers.py`, and
`test_a_warm_start_there_has_its_parents_names_and_its_data_has_none` in `test_client.py`.

**The cost.** A child of another width refuses some frames that it would have read correctly, such as its own with a new
column in front, because it cannot tell those from frames that it would misread. Names are part of a fingerprint, so such a child has another than it had. A cluster keeps one more object
for it, the header. Its disk is counted once it is made, and is not reserved at admission.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
