# Deciding a file's dialect by exact tests

## The problem

Six functions decided a file's format, and three known wrong answers had each been met with one more guess: a list of 14
usual column names, the "shape" of a header with two probabilities, and 208 lines that judged whether the lines of a quoted
value read like prose. Each guess had inputs on both of its sides. Meanwhile Spark's `\"` garbled labels, `NA` became a
class, and a spreadsheet's title, decimal commas and UTF-16 were refused with advice that missed the cause.

## The choice

`read/dialect.rs` decides the dialect from the options and the first line, which every piece has. What only the rows can
show is a *clue*: "this row has a second meaning", or "only this dialect explains this row". A data set keeps the first
place of each clue, which merges by `min`, and `Evidence::check` gives one verdict at the end. Training, queries and a
cluster's validation share it, so no cut can change it.

| Bytes | Read as | Refused if |
|---|---|---|
| A quoted value of CSV whose lines are whole rows | One value | No other value needs its quotes |
| The same between tabs | Rows | No other quote is one that a CSV library cannot write |
| A quoted value between tabs with a line that is no row | One value | Another quote is such a one |
| `1<TAB>"red"` | With its quotes | Every text is quoted, and runs of characters are features |
| `\"` | An escape, if only that makes the record valid | Another record is valid both ways, and differs |
| The same between tabs, within one line | Ordinary characters | No other quote is one that a CSV library cannot write |
| `1.250` between semicolons | 1.25 | No other number can only have a decimal point |
| `1,250` between semicolons | 1.25 | No other number can only have a decimal comma |

## Options that were not taken

These were weighed and not built, so they have no measurements.

- **Deciding from the first 16 KiB.** The first `\"` of an export may be anywhere, and the verdict would depend on how the
  rows are split into files.
- **Reading the data again in the dialect that the evidence shows.** Training can, but `predict` on a pipe cannot, and the
  two must agree.
- **An option for each trait.** `--format` already reaches every command, the validation of a cluster and the audit. Three
  more values cover the dialects that programs write.
- **Keeping `csv-core`.** It accepts a misplaced quote in silence, so a scanner that reports faults was needed beside it, for
  the reader and for the cutter. That scanner now splits the fields too.

## Marks of missing labels

`NA` is R's missing value and Namibia's code, and `None` is Python's and a level of severity. Among numbers a mark has one
meaning. Among words it has two, so a text file is refused until `--missing-label` chooses. A warning, which `nan` had, leaves a
wrong model. ISO's codes are exempt, because `nan` among languages was documented, and so are formats that have nulls.
The cost is that data with a true class `None` needs `--missing-label ''` once; warm starts inherit it. A mark that
a parent or an audited model has as a class needs no option. Only that mark is settled, so next week's `NA` is still refused.

## What went wrong on the way

Between tabs the cutter does not know whether a file is a table, and so how many fields a record has. The reader at first
used that count to give up on a quote, and the two then paired later quotes differently. A property test found it on its ninth
case. Now the extent of a record between tabs never depends on its width.

Between tabs, `\"` was at first an escape, as in CSV. But lines of source code are valid Spark records, so plain files changed
their meaning in silence. Refusing those that also have a bare quote would have refused ordinary files. So the usual reading
there is the plain one, and Spark's files need `--format spark-tsv`.

A first line with an unknown label was at first refused in every query. Test rows often have a new class, and a header among them
is one wrong row, so it must now also look unlike the other lines. For `predict` a header shifts every answer, so the refusal stays,
unless another line has the same label.

## What is still a guess

- LIBSVM is told from raw text by the majority of the first words, and mixed line ends by a count of rows in one line. Both
  were there before.
- A query's first line such as `sku,name` is taken for a wrong header by its shape. That only ever refuses or warns.
- A header of raw text is trained on, with a warning, if other labels have one row too and other texts are one word. A valid
  file has the same bytes. The list of names used to catch `category<TAB>title` there.
- A stray quote in a CSV file whose other values are properly quoted gives at most a warning. Only RFC 4180 explains that file.

## Speed

User CPU time of one epoch of `train`, with the development profile on a busy machine, as the median of five alternating
runs: 600,000 rows of raw text took 1.11 s before and after. A table with two quoted columns took 1.16 s before, and 1.41 s
while each row was scanned and then split. With one pass for a flawless line it took 1.17 s, against 1.12 s in that run.
Single runs differed by up to 0.3 s.

## Not done

`ReadOptions` is still one structure. Its fields are named about 600 times in 104 files, and the protocol's encoding cannot
flatten nested structures, so users' flat keys would need a second type.

## Exact rules of release 0.11.0

- CSV needs `multiline-csv` if each line of a quoted value is a whole row, and either two of them have the row's label or no other
  value spans lines, because a stray quote and a later inch mark look the same. It needs `spark-csv` if a quoted value has `\\`,
  and nothing shows that Spark did not write it.
- A file with any other header is a table, so name its columns. If you do not, it is refused when a label is only on first lines,
  and that line has usual names of columns, as in `category<TAB>title`, or stands out from the others. The rarest label stands out
  if its text is one word or the only short one, or if it alone has capitals or spaces. Any other first line is a row, with a
  warning if its label is the rarest. Quotes are read as in a table with tabs, except that the text of `mugs<TAB>"Hello"` keeps
  them.
- Marks such as `NA`, `nan`, `None`, `NULL` and `\N` are missing labels if all the others are numbers. Among words they may be
  classes, so a text file is refused until you list those that are missing with `--missing-label NA`, or say that none is with
  `--missing-label ''`. `NA` among country codes, `nan` among language codes and a parent model's own marks are classes, with a
  warning.
- A title above the header and rows of separators alone are skipped, though `predict` answers such rows. A quote within a value is
  written `""` or, as by Spark, `\"`. Between tabs, quotes that no CSV library would write are ordinary characters.
- Lines may end in LF, CRLF or CR, but a file cannot mix CR with the others.
