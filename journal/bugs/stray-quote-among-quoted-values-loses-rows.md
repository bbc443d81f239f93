# A stray quote among quoted values swallowed rows

**How it showed.** A file of 1,000 rows with a stray quote, a later inch mark and one properly quoted title lost the 200 rows between
them, with a warning.

**Cause.** Any value that needed its quotes was taken as proof that a CSV library had written the file. But a script may quote for
commas and not for quotes, and a person may edit a library's file.

**Fix.** Only other values of several lines explain a value whose lines are all whole rows, because some of those have a row's commas
by chance. Even they do not explain one in which a second line has the record's own label in the label's field. The warning is gone.

**Not chosen.** Refusing every such value would refuse most two-column files of addresses or reviews.

**Test.** The case of this name in `tests/bugs`, and `a_quoted_value_of_whole_rows_is_refused_unless_other_values_span_lines`, which
demanded the warning before.

**Cost.** A valid file whose only values of several lines look like rows needs `--format multiline-csv`. Among true values of several
lines, one that holds only other classes' rows is still read as RFC 4180 says.

**Found by:** a tester.
