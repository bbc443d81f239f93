# A label map from a spreadsheet was refused

**How it showed.** Semicolons, tabs, an empty third column and notes each gave status 2.

**Cause.** The map had a reader of its own, for commas and two columns.

**Fix.** Each line is split as a table's is, and the columns are found by the header. The whole reader of tables was not used, because a map needs no header, and `NA` is a name in it.

**Test.** `a_map_is_read_as_people_and_spreadsheets_write_it`.

**Found by:** a tester.
