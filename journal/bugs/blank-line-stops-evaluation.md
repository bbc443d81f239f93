# A blank line of raw text stopped `evaluate`

**How it showed.** A TSV or fastText file that ended in a blank line could be trained on, but `tune`, `evaluate`, `compare`
and `--validation` failed on it.

**Cause.** The line was kept for every reader but training, so that `predict` answers each line.

**Fix.** It is kept only where no label is needed, as in LIBSVM.

**Test.** `a_blank_line_of_raw_text_is_answered_but_not_evaluated`.

**Cost.** None.

**Found by:** a tester of the clients and connectors.
