# A missing label that was spelt `nan` became a class

**How it showed.** A table that Parquet refused trained a class `nan` as CSV.

**Cause.** A label keeps the word on purpose, because it is also the code of the language Min Nan.

**Fix.** The whole data set decides. If the other labels are all numbers or booleans, `nan` is missing: the job is
refused with that row's line, or with `--max-bad-rows` reads the data again and skips those rows. A new model of such
labels reads its test rows in the same way. Among words, `nan` stays a class, with a warning.

**Test.** `nan_among_numbers_is_a_missing_label_and_among_words_a_class`.

**Cost.** A second reading in that one case, so a pipe is copied to a file whenever `--max-bad-rows` is given without
`--format libsvm`. The options have a new key.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
