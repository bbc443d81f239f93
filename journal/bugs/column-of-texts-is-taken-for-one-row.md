# A column of texts was taken for one row

**How it showed.** A Series of 500 queries that were their own index got one answer, since one was `Text`.

**Cause.** Any Series with a column's name in its index was a row.

**Fix.** Only a Series of several strings, for a model of one column, can be either. It is a column if it is its own index, and
a row if its name is no string, as with a row's number. Otherwise it is refused.

**Test.** The case of this name in `tests/bugs`, and `test_a_series_with_two_meanings_is_refused`.

**Cost.** A lone row of strings from a frame with an index of strings must be given in a list.

**Found by:** a tester.
