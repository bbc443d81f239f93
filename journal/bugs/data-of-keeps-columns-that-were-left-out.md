# `--data-of` trained on columns that were left out

**How it showed.** The stored data had a text and a category that gave the label away. A job that named only the text got
the model of both, with a top-1 of 1.0 where the same command on the files gave 0.34. A warm start likewise took stored data
with other labels or weights than its parent's.

**Cause.** Naming only some kinds of column was taken to leave the others as they were. Everywhere else it gives the whole
list.

**Fix.** All three lists are compared once any is given. In a warm start every column is compared, and one that is not named
means the default. A difference is refused, with its flag.

A tester of the fix found that numbered features in Parquet were taken for LIBSVM, which has no columns, so a parent's label
column was still ignored. A job's record now says whether its data has Parquet.

**Test.** `a_column_that_is_left_out_is_not_read_all_the_same` and
`test_a_warm_start_takes_no_stored_parquet_with_other_labels`.

**Cost.** A command that named only some of the stored columns must now name all or none.

**Found by:** a tester of the core.
