# Tables, and inputs that gave wrong answers

A catalogue is a table with a title, a brand and a price, and at 655cc66 we read one text column. The
first real use also found three ways to get a wrong model without a word: ignored options, junk lines
that became classes, and features matched by number after a vectoriser had renumbered them.

The accuracies below are single runs with default options and recipe 2, at 8b9da30. None is a timing.

## One path for text and tables

Text already had what a table needs: a feature's key is a hash of its name, names are counted in the
summary, and values are fixed by the catalogue. So a line of text became a table with one column. Keys
are seeded with the column's name and kind. The only text column has no seed, so a TSV file, the same
titles in a CSV file, and a Python list have one data hash. A warm start matches by column and term, not
by key, so a model can gain a second text column.

Python writes a table to a temporary CSV file, and sends rows to `predict` as JSON. Reading Arrow's
memory directly would be quicker, but it would be a third reader to keep to the same bits, and pandas
users would need pyarrow.

## Number columns

| Top-1, % | Rows | Classes | **Bins** | One standardised feature | No numbers |
|---|---|---|---|---|---|
| GeoNames cities: country from name, position and population | 23,461 | 243 | **84.6** | 59.8 | 22.5 |
| The same, region, with the country as a category | 23,461 | 2,688 | **34.0** | 27.4 | 18.4 |
| WordNet + a log-normal price that depends on the class | 84,768 | 2,404 | **58.1** | 54.7 | 51.7 |
| WordNet + a price that is noise | 84,768 | 2,404 | 50.7 | 51.4 | **51.7** |
| Iris, wine, digits and breast cancer (5 folds each) | 150 to 1,797 | 2 to 10 | 95.3, 96.7, 95.4, 95.6 | **96.0, 98.3, 96.8, 97.0** | |

A fifth of the rows were held out. With many classes, each has its own range of a number, and one
weight cannot say so. Bins win by 3 to 25 points there. They lose 1 to 2 points on small tables that are
nearly linear, and a column of pure noise costs 1.0 points where one standardised feature costs 0.3. We
are built for many classes, so bins it is. A numeric matrix still gives the linear model.

With recipe 3, at aa2cd95, the first four rows are 82.1 against 59.1, 36.1 against 27.9, 60.2 against 56.7,
and 52.0 against 52.9 (53.3 without the price).

A value is shared between two bins, so the function is continuous, values lie between 0 and 1, and an
outlier can do no harm. The centres are quantiles of the 1,024 rows with the smallest hashes, a sample
that can be merged in any order. Fixed logarithmic bins would need no sample, but would put all years, or
all latitudes in a country, into one or two bins. They were not measured. The number of bins is
the square root of the rows in a class, kept between 4 and 32, unless [the label asks for more](table-scaling.md#the-cities-needed-more-bins-not-a-larger-step).

## Character n-grams

| Top-1, % | Places | WordNet |
|---|---|---|
| scikit-learn's `char_wb` 2-4, from `.svm` files | 43.45 | |
| `--char-ngrams 2-4 --ngrams 0` | 43.45, with the same 196,035 features | |
| `--char-ngrams 2-4`, which keeps the words | 43.52 | 52.91 |
| Words alone | | 52.83 |

With recipe 3, at aa2cd95, places gives 46.30 from the `.svm` files, 46.31 from characters alone and 46.47 with
words too. WordNet gives 54.95 from words alone and 54.69 with characters.

Words stay on by default, because they cost only a tenth more features on places and add a little.

## Cutting a CSV file

A quoted field may hold a line break, so a parser cannot start at any line. The choices were:

- Never cut CSV. One core would read a 10 GB file, and a client would send it as one piece.
- Count quotes from the top while listing. That reads the whole file on one node first, and one stray
  quote, as in `27" monitor`, throws the count.
- **Guess, and check.** Read 256 KiB after the cut both as inside and as outside quotes, and believe the
  reading with fewer faults. A piece that ends inside quotes is an error, so a wrong guess cannot change
  the rows. A property test feeds it values made of nothing but quotes, commas and line breaks.

`csv-core` splits the fields, but it accepts a misplaced quote in silence, so a small state machine finds
those. An unclosed quote would otherwise swallow the rows up to the next one.

## Renumbered features

Names settle the matter, but a scikit-learn pipeline does not pass them to its last step, and a LIBSVM
file has none. The number of columns is no test: it may rightly grow, and `max_features` keeps it
the same. So the catalogue now keeps how many rows have each feature, and two models are refused if over
a third of the non-zeros of each one's common features fall on indices that are four times rarer in the
other. It must hold both ways, since new classes rightly bring new common features.

On 200 of WordNet's classes, with `TfidfVectorizer`:

| The two models | Result |
|---|---|
| Fitted again with 10%, 1% and 0.1% more rows (2,683, 255 and 31 new words) | Refused: 94%, 93% and 91% had moved |
| One vectoriser: random halves, disjoint halves of the classes, 100 rows against the rest | Accepted |
| Fitted again, with `feature_names` | `compare` gives the old model 72.1, and its own vectoriser gives 72.0. One warm epoch gives 73.0, and one cold epoch 70.2 |

It cannot see a renumbering of dense columns, or one that moves only the last few words. Two models of
655cc66 have no counts, and are not checked against each other.

## Options and junk

Each reading option is now unset unless it was given, and each format lists those that it cannot use.
A model's own columns are marked as remembered, so that a model from Parquet can still be audited from
LIBSVM. `--data-of` accepts options that equal the stored job's, because one job file should serve a whole sweep.

A refusal must not depend on how files are cut, so it is decided from one line alone. Whatever needs
the whole data set, such as a label that occurs once, is a warning. Warnings name files, so they are kept
with the job and not in the catalogue, whose bytes must be the same everywhere.

One relative turned up: a Parquet column called `weight` was taken for a sample weight without being
named. In a table of products it is kilograms. Tables now use it only if asked.

## Exact rules of release 0.11.0

- Without `indices`, the values are a dense row, but training refuses them beside an equally long list of integers, if their
  lengths are uneven or its name has `indices`, `index` or `idx`. Name a field of a struct as `outer.inner`. Spark ML's vectors
  are read whole: name them with `--values-column`, unless they are called `features` or are the only ones in a file without
  `text`.
- If all its files had `values` or `indices`, a later file needs that column too, unless its rows are dense and reach the model's
  highest index. To start from such a model without one list, name the other.
- A warm start on a matrix or a LIBSVM file without names takes its parent's weights and names by index. If the width has changed,
  or the columns seem to have moved, the child gets no names, and it and its own children refuse a table that has the parent's.
  Give it a matrix in the order of training, or train it on the table. Pass `same_indices=True` if you know that the columns are
  in place.
