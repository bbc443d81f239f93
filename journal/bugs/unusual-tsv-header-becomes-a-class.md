# An unusual header of a TSV file became a class

**How it showed.** A file that started with `aisle<TAB>wording` gave a class `aisle`, with only a warning.

**Cause.** A header was known by its names, or by starting several files.

**Fix.** The summary counts the rows that have the shape of a header: one word in each field, or a few. A first line of such
a shape, whose label no other row has, is refused if the other rows give a chance of under 1% that any file starts so,
or if all other labels are numbers. At first the chance was 5% for each file, which refused most data sets of many files.
Only sums decide, so the cuts do not. `--format tsv` insists that the line is a row.

**What remains.** Take a dictionary in which half of the labels have one row, such as `lamp<TAB>lampe`. If it starts with
`word<TAB>mot`, that is a header if its author wrote one, and otherwise the entry for "word". The bytes are the same, and
the line is like half of the others. Refusing it would refuse such a valid data set whenever one of its files starts with a
rare label, which with many files is always. So that case stays a
[known issue](../../docs/known-issues.md#unusual-tsv-header-becomes-a-class).

**Test.** `a_header_of_any_names_that_stands_out_does_not_become_a_class`.

**Cost.** A valid file whose first row is the only one of its class, and is unusually short, needs `--format tsv`. Each
short line of labelled text is looked through once more.
