# A row whose branch was `NaN` got no label

**How it showed.** With `--within-column`, 100 of 400 rows got no label from Polars' CSV file, and all had one from Parquet.

**Cause.** Only a blank cell counted as missing. `--previous-column` had the same mistake, and called such a row changed.

**Fix.** `standard_value` gives a cell its standard spelling, or nothing for a missing mark. See
[cell-values.md](../cell-values.md). A mark stays a value if the model has such a branch or label.

**Test.** `test_segments_branches_and_previous_answers_are_the_same`.

**Cost.** None.

**Found by:** a tester who worked as a catalogue's scientist.
