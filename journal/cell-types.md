# A cell means what its type says

## The problem

Parquet and Arrow store pandas' periods and durations as bare integers. Builds had read them in three ways, and no model
said which it had learnt. So the reader of a query looked at the model: if a column's words were all integers, or its
highest bin was over 110,000, it gave the model ordinals, and otherwise dates. Warm starts tried 18 frequencies and kept
the one that matched most labels. Each repair added a threshold, and four wrong answers were still open. Years,
business days and hours before 1982 have the same contents under both readings, so no test of contents can work.

## The options

| Option | Result |
|---|---|
| More tests of a model's contents | Cannot work, as above. |
| Record each column's type, and read a query by it | A model of CSV and one of Parquet would share a fingerprint and answer differently. To put the type in the fingerprint would end their agreement. |
| **Read each cell by its own type, and let the record only refuse** | Chosen. Equal fingerprints give equal answers, or a refusal. |

The record is a set of types for each column, because real columns mix them. It is a union over the rows, so it does not
depend on how they are cut into files. A string has the type that it spells, which is what makes CSV, Python and `serve`
behave as Parquet does. For that, `2021-03` had to become a number in a number column: Python used to send its ordinal,
which would have been recorded as a plain number.

Two details needed more than "same type":

- A period of a year is the number 2019, and CSV cannot show that it was a period. So the record keeps Parquet's integers
  apart from numbers that were spelt, and a model of the first alone refuses periods. A model that learnt ordinals from
  CSV or from Python reads the year as 2019, which is its only meaning.
- A model of months in a number column accepts plain numbers, because ordinals were the only way to ask it through JSON.

## Old models

One module converts a catalogue when it is opened, and leaves its types unknown. A query is refused where its right
reading depends on them: stored periods for release 0.3.0, and all of Parquet's times for 0.2.0, which read them as
integers in whatever unit the file had. This also refuses queries that the guesses happened to get right. To answer them
by type would have changed other models' answers in silence, and a refusal costs one conversion of a column.

The quotes of raw text are now the dialect's business alone. A label that 0.2.0 learnt with its quotes is found by its
present spelling. Such a model's few character n-grams with a CSV library's quotes are no longer produced.

## Unicode

Labels, categories and texts are brought to NFC. NFKC was rejected, since it would join the labels `m²` and `m2`. A mark
now continues a word in every script, by Unicode's general category and not by a list of ranges. It cannot start one, or
the selector after each emoji would be a word. Invisible characters are dropped without ending the word, except for the
zero-width space, with which Thai parts its words.

An old model keeps its way of cutting, since its vocabulary was made by it. That switch changes answers, so the
fingerprint of a new model of text covers it. A warm start composes the parent's terms, and cuts the child's words by the
old rule to look them up. A child could have inherited the old rule, but then a weekly chain would never be mended.

The cost, in instructions for `evaluate` on one thread with the dev profile, counted by cachegrind:

| Rows | Before | First version | Final |
|---|---|---|---|
| WordNet's glosses | 3,095 M | 3,157 M | 3,134 M |
| The same, with Cyrillic letters | 6,575 M | 7,370 M | 6,690 M |
| 100,000 rows of 10 numbers, a category and a date | 3,832 M | 4,096 M | 3,905 M |

The first version validated UTF-8 twice, parsed each date twice, and checked each cell's type by the full rule. The check
for NFC costs 618 M on the Cyrillic text. Not looking up the lower case of letters that have it already saves 533 M.

## Labels that differ only in capitals

To merge them, or to refuse them, would be wrong for real data: 13 of the 78,485 file names in the kernel's set differ
from another only so. No count of rows tells those from a slip. So they stay separate, and one warning names them, with
the most uneven pairs first.

## Exact rules of release 0.11.0

- Arrow's `write_csv` and pandas' `to_json` drop a duration's unit, and `to_csv` rounds 16-bit floats. Use Parquet for those.
- A no-break space is a space, and a control character is an error.
- A model of an earlier release cuts text as that release did. It recorded no types, so it refuses pandas' periods in Parquet or
  Arrow, and one of 0.2.0 also refuses Parquet's other times. The error says how to convert the column.
