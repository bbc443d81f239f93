# Lines that end in a carriage return gave no rows

**How it showed.** Such a CSV file gave no rows, and such a file of raw text gave one, with status 0.

**Cause.** Only a line feed ended a line.

**Fix.** `sniff` recognises the file from its start, and gives every reader a stream with line feeds, whatever the
format and the compression. A file that has line feeds may have carriage returns in its texts, so it is left alone. If
those divide a line into parts that all look like rows, the whole file is refused, because `--max-bad-rows` would hide
many rows as one. That takes three parts, or 32 if `--format tsv` is given.

**Test.** `lines_may_end_in_a_carriage_return_alone` and
`rows_behind_the_other_kind_of_line_end_are_not_skipped_as_one`.

**Cost.** Such a file is not cut, so one core reads it. Each line of text or LIBSVM is searched once more.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
