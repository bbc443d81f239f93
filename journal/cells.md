# A cell means the same in every format

At ef6f374 each reader spelt a value in its own way. A date was `2020-01-01` in CSV, `2020-01-01 00:00:00` from a DataFrame and `18262` in
Parquet. A 32-bit float was `1.1` or `1.100000023841858`, and the labels `101` and `101.0` were one class in Parquet and two in CSV. A model that
was trained on one format and given another lost those features without a word.

## One standard spelling

There were three ways to make the formats agree:

- **Declare each column's type,** or infer it from the whole column. A CSV file would need a pass of its own before parsing, a single JSON row
  has no column to infer from, and one stray value would change the meaning of all the others. It was not built.
- **Make every writer produce one spelling.** We control Python's temporary file, but not the CSV files that users bring.
- **Give each value the type that it spells, and spell each type in one way.** It looks at one value alone, so it cannot depend on how a file is
  cut. This is `data/src/cell`. A string in Parquet or JSON goes the same way as a CSV field, because CSV cannot say that a value was a string.

Python needed almost no code of its own: it writes `str(value)`, and the reader does the rest. `python/tests/test_forms.py` writes random tables with
13 Arrow types as 5 kinds of frame and 8 kinds of file, and demands one data hash, and the same predictions from all of them and over HTTP.

The price is that two different strings can become one value. These were the doubtful cases:

| Case | Choice | Why |
|---|---|---|
| `007`, `1e5` | They stay codes | No program writes a number in that way |
| `1.10` and `1.1` | One category, but two labels | A decimal column is `1.10` in CSV and `1.1` in JSON, so categories must match. Joining two classes does more harm, and section numbers look like this. A Parquet decimal keeps its places as a label, and so agrees with its CSV |
| `nan` | A missing category, but a label | pyarrow and Polars write a float's NaN in that way. It is also the code of a language |
| A 64-bit float that a 32-bit float holds exactly | It is written with the 32-bit float's digits | `tolist()` widens floats before JSON sees them. Rounding every number to 32 bits would join tariff codes such as `8471.3001` |
| Nanoseconds | Dropped | Python's `datetime` cannot hold them |
| `22:30:00` | A time of day is the duration since midnight | Python and PostgreSQL write a short duration in just that way, so the two cannot be told apart |
| A duration in Parquet | Its unit is read from the Arrow schema in the footer | Parquet itself has only an integer |
| A 16-bit float | Its exact value | Arrow and Polars write that. pandas' `to_csv` writes the fewest digits that a 16-bit float needs, but spelling every such value so would join the prices 300.25 and 300.2 |
| A date in a number column | Days since 1970 | That is what Parquet's dates were before |

Older models have the old spellings in their vocabularies, so they carry the option `untyped_cells` and read cells as before. Looking their terms up under
the new spellings would not have been enough, because a Parquet timestamp was an integer in an unknown unit.

## Rare values in a number column

Bins were centred on the quantiles of 1,024 rows. If all of those were 0, the column became a constant. A second sample now holds the 1,024 *distinct*
values with the smallest hashes, and the bins that repeated quantiles leave unused go to its quantiles. This needs no special case for 0, so it works for a
filler like -1 or 999 too. A column without repeated quantiles keeps its bins.

On five tables of 400,000 rows, in which a number is non-zero in 0.05% of the rows and decides a class, that class's recall was 0, 62, 0, 0 and 58% at
ef6f374. It is now 100, 99.5, 100, 100 and 100%.

## Bins that depend on their own column alone

The 1,024 rows were those with the smallest hashes of the whole row. So a change to any other column, or to its features, moved a number's bins, and
copies of a row counted once. A hash of the value alone samples distinct values and not rows, and a row's position is not known when it is parsed.
The rows are now counted in a histogram of at most 1,024 buckets, which drops as few of a value's last bits as it can. That is exact for a column of
few values, and does not depend on the order of the rows. Where a bucket is too coarse, its quantiles repeat, and the sample of distinct values fills in.

The histogram also says how many rows the rare values have, and they now get only as many bins as those rows can fill. Before, 150 non-zeros in 300,000 rows
were spread over 31 bins. Beside five other columns that predict the label well, the recall of the class that they decide was 48% (of 48 test rows), and is now 96%.

## A wrong header in a pipe

A model of one text column takes plain lines as well as tables. A table whose header had none of the model's names was read as lines, and its header was
answered. A first line now counts as a header if it is plainly a list of names, and the table is refused. `--format tsv` says that it is text.

That left one column with a wrong name, such as `titel`, which no rule can tell from a short text. A model that was trained with `--text-column` warned
whenever its input had no header, but one that was trained on a `label,text` file with no flags did not know that it came from a table. The summary of the
rows now records it. Setting `text_column` in such a model would have been less code, but a warm start inherits that option, and would then have refused plain lines.
