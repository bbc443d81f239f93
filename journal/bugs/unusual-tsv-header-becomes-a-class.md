# An unusual header of a TSV file became a class

**How it showed.** A file that started with `aisle<TAB>wording` gave a class `aisle`, with only a warning.

**Cause.** A header was known by its names, or by starting several files.

**Fix.** The summary counts the rows that have the shape of a header: one word in each field, or a few. A first line of such
a shape, whose label no other row has, is refused if the other rows give a chance of under 1% that any file starts so,
or if all other labels are numbers. At first the chance was 5% for each file, which refused most data sets of many files.
Only sums decide, so the cuts do not. `--format tsv` insists that the line is a row.

**What remains.** Labelled text has no header, and any word, a tab and another word make a valid row. So each case of the
[known issue, since closed,](../dialects.md) has two readings, and its test has a file for each.

| Case | The first lines | With a header | As valid rows |
|---|---|---|---|
| Many rows have the same shape | `word<TAB>mot`, `lamp<TAB>lampe`, and more labels that have one row | The columns "word" and "mot" | A dictionary whose first entry is "word" |
| The first name is also a label | `fruit<TAB>variety`, `fruit<TAB>Gala`, `nut<TAB>pecan` | The columns "fruit" and "variety" | One more row of the class `fruit` |
| Under eight rows | `spam<TAB>offer`, `yes<TAB>win a prize`, `no<TAB>see you` | The columns "spam" and "offer" | A tiny example with three classes |

Refusing the first would refuse a valid data set whenever one of its files starts with a rare label, which with many files
is always. Refusing the second would refuse every file that starts with a text of one word, and the third many small
examples, in which each label is rare. Even labels that are otherwise all numbers show little in so few rows, as in `1`, `2`
and `other`.

**Test.** `a_header_of_any_names_that_stands_out_does_not_become_a_class`.

**Cost.** A valid file whose first row is the only one of its class, and is unusually short, needs `--format tsv`. Each
short line of labelled text is looked through once more.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
