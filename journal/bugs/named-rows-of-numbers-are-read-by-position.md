# Named rows of numbers were read by position

**How it showed.** A frame with reordered columns was 99.6% right, and its rows and named tuples 52%.

**Cause.** Only a model of a table turned named rows into dictionaries.

**Fix.** A model of named numbers does too. Rows of its width that have none of its names out of place are still read by
position, since `itertuples` renames some columns.

**Test.** The case of this name in `tests/bugs`.

**Cost.** Named rows are converted one by one.

**Found by:** a tester.
