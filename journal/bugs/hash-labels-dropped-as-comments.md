# A part whose labels start with `#` was dropped

**How it showed.** One file of a folder of raw text vanished without a warning, and an empty part failed the job with a
complaint about `--ngrams`.

**Cause.** Each file's format was guessed alone, and a file with no evidence was read as LIBSVM, in which `#` starts a
comment.

**Fix.** The listing records whether a file gave evidence, and `share_format` gives the others the format of the first
that did. It looks into compressed files until it has found one. The decision travels in the piece, and the leader makes
it again over the joined lists of `--local-parts`. With no evidence anywhere, lines that all have tabs are text. A blank
file is read before any option is checked.

**Test.** `a_file_without_evidence_has_the_format_of_the_others`,
`lines_that_all_start_with_a_hash_are_text_unless_libsvm_follows`, and
`local_parts_have_the_order_and_the_format_that_train_gives_them`.

**Cost.** The listing unpacks the start of one compressed file, or of up to 64 if none has evidence. `Part` changed in
the protocol.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
