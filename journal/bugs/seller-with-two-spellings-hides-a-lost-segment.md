# Two spellings of a value hid a lost segment

**How it showed.** One file had the seller `101` and another `101.0`. `--by seller` made 60 segments of 30, and the gate ended
with 0 where it had ended with 5.

**Cause.** A segment's name was the cell, only trimmed.

**Fix.** `standard_value` gives a cell its standard spelling, or nothing for a missing mark. See
[cell-values.md](../cell-values.md).

**Test.** `test_segments_branches_and_previous_answers_are_the_same`.

**Cost.** Reports name segments in the standard spelling.

**Found by:** a tester who worked as a catalogue's scientist.
