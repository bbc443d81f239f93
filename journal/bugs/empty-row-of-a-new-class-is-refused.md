# empty-row-of-a-new-class-is-refused

**How it showed.** A test matrix had a row of a class that the model lacked, and none of that row's words was known. `evaluate` and `compare`
refused it: "`socks` is neither a label of the model nor index:value". With `--max-bad-rows`, as the error advised, those wrong answers were
left out, and the top-1 was 1.0 in place of 0.8. A new label like `size=10` was refused even if its row had features.

**Found by:** a tester of the clients.

**The cause.** A check keeps a malformed first pair of LIBSVM from passing for a label. It was also applied to matrices and Parquet, where
the label has a field of its own.

**The fix.** It applies only to lines of LIBSVM. A line of one word is a label there too, if the command needs labels.

**The test.** `test_a_row_of_a_new_class_is_a_wrong_answer_even_if_it_has_no_features`.

**The cost.** `evaluate` counts a stray word on a line of LIBSVM as a row with an unknown label, as training does. It used to refuse it.
