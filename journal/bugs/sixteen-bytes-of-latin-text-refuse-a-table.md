# Sixteen bytes of Latin-1 refused a table

**How it showed.** One Latin-1 title of 16 bytes made Python refuse its table.

**Cause.** Any one such value was taken for a UUID.

**Fix.** UUID is the type of a column, so a column is refused only if all its values have 16 bytes.

**Test.** The case of this name in `tests/bugs`.

**Cost.** Such a title is still refused if it is the only value in its column.

**Found by:** a tester.
