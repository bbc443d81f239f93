# An inch mark in a `--validation` file got the job refused

**How it showed.** A file of under 1 MB was said to need 320 MiB.

**Cause.** The measure of the longest line took every quote to open or close a value.

**Fix.** It runs the table's own reader of records, and adds the most that a record has after its first line to the
longest line. It does so for any file that may be read as a table.

**Test.** `a_quote_that_opens_no_value_does_not_make_the_rest_of_a_file_one_line`.

**Cost.** The client reads such a file once more.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
