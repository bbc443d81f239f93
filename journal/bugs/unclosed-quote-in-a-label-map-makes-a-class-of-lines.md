# An unclosed quote in a label map made a class of lines

**How it showed.** The rest of the map became one label, and 400 rows were answered on 560 lines.

**Cause.** The map had a reader of its own, and its labels were not checked.

**Fix.** Each line is split as a table's is, and each name is checked as a row's label is.

**Test.** `a_line_that_has_two_readings_is_refused_by_its_number`.

**Found by:** a tester.
