# A stray quote and an inch mark swallowed the rows between them

**How it showed.** A compressed CSV file trained on 6,000 of 8,000 rows, with no warning.

**Cause.** The record is valid by RFC 4180, and had the right number of fields.

**A failed attempt.** Any record with eight further lines that had a field for each column was made a bad row. That
refused valid lists of prices, coordinates and code. With `--max-bad-rows` it made rows and classes of their lines.

**Fix.** The reader counts the further lines of a record that have a field for each column. If eight of them
have the record's own label in the label's field, the file is refused. One is enough only among over 64 lines: it refused a quoted chat with
the line `yes, please` in a row labelled `yes`. Otherwise the summary carries a warning if most of
the lines look like rows and not like prose, in which a space follows each comma.

**Test.** `a_quote_that_a_later_inch_mark_closes_does_not_swallow_the_rows_between` and
`a_quoted_value_whose_lines_have_commas_is_one_value`.

**Cost.** A true value that holds eight rows of its own table is refused, and needs Parquet. Swallowed rows of which
too few have that label give at most the warning, because valid files look just like that.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
