# `predict` gave no answer for a row without features

**How it showed.** An unlabelled LIBSVM row with no features is a blank line, so every later answer stood beside the
wrong row.

**Cause.** The reader skipped blank lines whatever they were read for.

**Fix.** A reader that needs no labels keeps them. Training, `evaluate`, `compare` and `--validation` still skip them,
and all skip comments.

**Test.** `a_blank_line_of_libsvm_is_answered_but_not_evaluated`.

**Cost.** A blank line at the end of a file now gets an answer, as it does in raw text.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
