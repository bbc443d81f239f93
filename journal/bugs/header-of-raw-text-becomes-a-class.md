# A header of raw text became a class

**How it showed.** `category<TAB>title` was trained on, if another class had one row and another text was one word.

**Cause.** A header was known only by standing out, and one such row hid it. `garden<TAB>rake` has the same shape and the same counts,
so no test of shapes or counts can tell the two apart.

**Fix.** A first line whose label is on no other line is refused if both fields have a word with which people name such columns.
[A list of names was once dropped](../dialects.md) because it misses some headers. It now only adds to the tests of shapes, so it
cannot miss what those catch.

**Not chosen.** Refusing every first line of a class with one row would refuse nearly any data set of many files and a long tail.

**Test.** The case of this name in `tests/bugs`, and `a_first_line_whose_label_stands_out_is_refused_as_a_header`.

**Cost.** A class of one row such as `tags<TAB>name badge` needs `--format tsv` if it comes first. A header with neither usual names nor
an unusual shape has the bytes of a valid row, and is read as one.

**Found by:** a tester.
