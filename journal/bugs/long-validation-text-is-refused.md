# long-validation-text-is-refused

**How it showed.** A file with one text of 760 kB trained on nodes of 256 MiB, but the job was refused if the same file was
its `--validation`.

**Cause.** Admission knew only the text's length. It had to allow for words of one letter, and for terms that are all distinct.

**Fix.** The client reads a piece that has a text of 16 KiB or more as the model will, and counts each row's terms and its
distinct terms (`features/text_cost.rs`). The features may still be open, so it does that for each choice that can be made,
and admission takes the figure for the one that is. The bound by length still applies where it is lower.

**Tests.** `test_a_long_text_that_can_be_trained_on_can_be_scored`, and
`counted_terms_cover_what_a_reader_asks_for_and_not_far_more`.

**Cost.** The client reads such a piece once more, and cuts its long texts into terms several times. Only the length is used
for a text of over 64 MiB, and with `--data-of` a job that has no model yet, since only its model has all its options.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
