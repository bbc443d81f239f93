# A stray quote and an inch mark swallowed the rows between them

**How it showed.** A compressed CSV file trained on 6,000 of 8,000 rows, with no warning.

**Cause.** The record is valid by RFC 4180, and had the right number of fields.

**Fix.** The reader counts the further lines of a record that have a field for each column, leaving out prose, in which
a space follows each comma. If most do, the summary carries a warning. If eight or more do, the first line is a bad row,
so `--max-bad-rows` keeps the others.

**Test.** `a_quote_that_a_later_inch_mark_closes_does_not_swallow_the_rows_between`.

**Cost.** A true value that holds eight rows of a table as wide as its own is refused, and needs Parquet. Up to seven
swallowed rows give only the warning, because real values look like that too.
