# Quotes after a space stayed in a label map

**How it showed.** `Cups, "Mugs"` made a class `"Mugs"`.

**Cause.** The cells were trimmed after the quotes had been parsed.

**Fix.** Such a cell loses its quotes. If they hide a separator, the line is refused.

**Test.** `a_map_is_read_as_people_and_spreadsheets_write_it`.

**Found by:** a tester.
