# A table with named columns was taken for fastText or LIBSVM

**How it showed.** `predict` gave 11 answers for a TSV table of 10 rows whose labels began with `__label__`. A CSV table on
the standard input with times such as `2020-01-01 12:00:00` was refused as LIBSVM.

**Cause.** The format was guessed from the rows alone, and named columns overrode only a guess of raw text.

**Fix.** If columns are named, by the user or by the model, a file that looks like either format is a table if its first
line names one of them. Overriding every guess would not do, because a model of one text column may be given fastText's lines.

**Test.** `a_header_with_the_named_columns_outweighs_rows_that_look_like_another_format`.

**Cost.** A warm start from a table's model cuts fastText's files as tables, so each piece has a copy of the first line.

**Found by:** a tester of the clients.
