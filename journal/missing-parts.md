# A row may lack its text

**The problem.** A broad class, whose texts are rare words, has a huge intercept. A row without a known term got that class at 76%, and 7% were right.

**The choice.** A model of text has one more feature, `text is present`. It is 0 in a whole row, so those keep their answers. Its weights are the intercepts'
excess over the log priors, and are worked out when a block is finished. A row with nothing gets exactly the priors, or the classes' shares among
the blank training rows if those evidently differ. As an ordinary feature, it needs nothing new of compact files, servers or clusters.

Cells have top-1, the mean stated probability and the log-loss, for rows that lack a text. One run each, before the last step below.

| The row still has | Release 0.9.0 | The excess taken back | The best bias for each class |
|---|---|---|---|
| Nothing | 7, 76, 6.30 | 7, 7, 5.18 | |
| A brand | 7, 74, 5.19 | 12, 9, 4.15 | 11, 8, 4.15 |
| WordNet's words, without the definition | 40, 34, 2.32 | 43, 35, 2.19 | 45, 35, 2.16 |
| The definition, without the words | 72, 69, 1.04 | 71, 69, 1.08 | 73, 68, 1.01 |
| Four numbers | 44, 55, 1.82 | 48, 58, 1.75 | 50, 53, 1.58 |
| A weak vector | 13, 68, 4.43 | 17, 17, 3.43 | 17, 17, 3.43 |
| One number, beside a very broad class | 16, 76, 5.45 | 14, 44, 4.24 | 16, 18, 3.56 |
| A copy of the missing text | 76, 51, 1.22 | 74, 54, 1.22 | 76, 53, 1.19 |

**Still open: `rest-of-a-row-has-no-fitted-factor`.** The best factor on the remaining values ranged from about 0.8 to 2. In a row with no text at all it is
0.75, which took one brand's calibration error from 26 to 19 points, and errs towards doubt. The cure is to blank a text in some held-out rows and fit
the factor, as for vectors. That needs a map from features to columns in the schedule, and was not built. The fit for [a table's cells](missing-cells.md) does not carry over: its rules list each column's runs of features in every class
block, and texts interleave in thousands of runs. It would take a feature `is present` for each text, and a sum for each text's terms in the blend's tile.

| What failed | Result |
|---|---|
| Taking back the missing text's share of the row's length | A text of rare words is scaled down, so too little was taken back |
| Also taking back the other columns' mean contribution | No better for categories, and worse for numbers: 2.32 against 1.82 |
| Leaving the priors divided by the temperature in a blend | A row with only a vector had them over twice, and was 47 points too sure |

## A rare text beside vectors

The sparse recipe took its step, its margin and its idf from all the rows, though one in 150 had a text. They now follow the rows that are not blank,
and more of those are held out. Top-1 on such rows rose from 23 to 38.2, against 42.8 in a model of them alone.

## An encoder that has learnt the training rows

On real text with such a vector, the model stated 88% and was right for 63%, where the text alone had 71.5%. Every training row, held out or not, flatters
the encoder, and a truly good encoder gives the same rows. Only rows that the encoder has not seen can tell the two apart, so
`encoder-of-the-training-rows-takes-the-blend` stays open.

## Recipe 13: a fitted factor for each text

Each text now has its own feature `text is present`, so a gap rule can tell which texts a row lacks. The [fit of a table's cells](missing-cells.md#recipe-13-all-the-columns-together) then gives each a
factor on the row's scores, which changes no best class. Cells are as above, from one run each.

| The row still has | Training rows | 0.11.0 | Now |
|---|---|---|---|
| A town, beside a very broad class | 9,000 | 22, 38, 3.27 | 22, 23, 3.12 |
| One number | 9,000 | 16, 46, 3.74 | 16, 13, 3.32 |
| A weak text | 9,000 | 22, 48, 3.71 | 22, 17, 3.28 |
| A copy of the missing text | 9,000 | 66, 33, 1.84 | 66, 66, 1.37 |

**A sample misleads,** so the fit needs half of the rows. It also took 40 MiB more than the rest of a job of 12,000 listings, and now has 18. Together those limit it to about 10,000 rows.

| Tried on larger data | 0.11.0 | With it |
|---|---|---|
| A factor from 8,192 rows, for the town in 197,000 | 22, 21, 3.10 | 22, 10, 3.26 |
| From 16,384, and taken on towards 1 as far as a quarter of those rows pointed | 22, 21, 3.10 | 22, 21, 3.10 |
| That, for a copy of the text in 97,000 rows | 74, 42, 1.49 | 74, 73, 1.08 |
| For a drawn town and number in `maintainers` | 33, 34, 3.73 | 33, 44, 3.76 |
| For 48,000 docstrings in 633 classes without their title, in an independent check | 53, 45, 2.47 | 53, 7, 4.00 |

The last also showed in 1,500 of those rows, taken whole: 23, 0, 5.76 against 23, 20, 4.39. Held-out rows of classes that their fold had never seen decided the factor, and are now left out. Whether that mends the larger data was not tried.
One factor cannot suit a column that only narrows the classes down, such as a label's first level. Such rows went from 16, 41, 4.27 to 16, 38, 4.16.

**Not built.** Measuring in the laps, as the blend does, would suit any size, and the rules and features for it now exist. It needs other non-zeros for some measured rows, and more sums in every job's normalizers.
Until then larger data has the fixed factors, and `rest-of-a-row-has-no-fitted-factor` stays open for it.

## The laps measure it after all

**The problem.** Over about 10,000 rows no factor was fitted. On 200,000 rows of `whole`, a row without its title was right in 63% and stated 27%.

**The choice.** A row's non-zeros are in no order. So a measured row can have one text's last, and the blend's tile stops before them (`schedule/text_gaps.rs`). That needs no new sums: such a row takes the place of a whole one.
There are at most four *gaps*: the three texts with the most features, and all texts together. Each gets one measured row for four whole ones, and its own losses in each of the blend's directions.
Its factor is averaged over the directions as the blend's weights are. A row without any vector has a second factor, from the direction that has only the sparse part. Warm starts inherit them. Small data keeps its trial, which has far more cases.

Cells have top-1, the mean stated probability and the log-loss, from one run each. The variants below were chosen on these same test rows.

| Data | It lacks | Before | Now |
|---|---|---|---|
| `whole`, 200,000 rows in 1,000 classes | The title | 63, 27, 1.98 | 66, 57, 1.47 |
| The same without its vector | The title | 7, 11, 4.77 | 7, 16, 4.82 |
| A Debian package's section | Its name | 60, 51, 1.53 | 60, 58, 1.48 |
| | Its description | 81, 76, 0.86 | 81, 82, 0.85 |
| The same, 6,000 rows | Its name | 57, 44, 1.77 | 57, 52, 1.70 |
| Its maintainer, with its section and size | Its name | 76, 69, 1.36 | 76, 77, 1.31 |
| | Its description | 72, 68, 1.56 | 72, 76, 1.53 |
| WordNet, with `--ngrams 2` | The words | 47, 45, 2.96 | 47, 52, 2.89 |
| | The definition | 21, 23, 5.50 | 21, 19, 5.52 |
| Its topics | The words | 76, 75, 0.87 | 76, 80, 0.88 |
| | The definition | 43, 36, 2.22 | 43, 37, 2.22 |
| WordNet's definition and topic | The definition | 8, 17, 5.11 | 8, 16, 5.11 |

Large errors go, and small ones are exchanged for noise of a few points. The second line got worse. We think that is because 30% of its training rows are near-duplicates, which its test rows are not.

**What whole rows pay.** Their fit has up to half fewer rows. Over five seeds `whole` had a top-1 of 81.8 and a log-loss of 1.031 before, and has 81.7 and 1.034. Seeds differ by up to 2.3 points, so a cost of half a point could hide there.
On the ten other sets no log-loss moved by over 0.5%. No tile does more arithmetic. Data of 4,096 rows or more reserves room for the losses, which for a text and a vector is up to 2,160 more normalizers in an example block.

| What failed | Result |
|---|---|
| Taking back the intercepts' excess at the usual temperature | The priors that take its place are not divided by the final one, which was 0.9 and not 1.3. The best factor was 1.17, the fit saw 0.99, and rows of `wordnet-topics` stated 32% for 43%. Each gap is now measured at two temperatures |
| No shrinking of a factor towards 1 | Noise made rows of `wordnet-topics` state 81% for 76%, and now 80% |

**A large table** needed less. What a missing cell costs stops changing once a sample has eight rows for each class and each feature, so its trial now takes such a sample in place of half of the rows.
With 200,000 drawn rows of three numbers, a row that lacks one was 19 points too sure, and is now within 5. Real tables of that size were not tried.

## Joined texts

What is left of a row is brought to the full length, so two words count as much as twenty. An example block does not say which text a term came from, so the laps cannot take one out.

| Way | Result |
|---|---|
| Keeping the row's own length, which is the root of its share of the characters | Far too unsure: 15% stated for 28% right on WordNet without the definition, and 68 for 84 on Debian's sections without the description |
| A fixed power of that share | The best power ran from 0 to 0.32. With 0.15, errors of up to 11 points were left |
| A power from a random 30% of each row's words, which the laps could measure | It does not predict a real gap's: 0.45 against 0.04, and 0.13 against 0.31 |
| **A [contest](chosen-terms.md) whose held-out rows lack the text** | Below |

The contest's sample has the texts themselves, and is now drawn whenever they are joined. The factor is the largest under which those rows are no surer than they are right. It is in the catalogue, and scales the row's text
and the intercepts' excess, so no scorer changed. Whole rows keep their scores.

| Data | It lacks | Before | Now |
|---|---|---|---|
| WordNet | The definition | 27, 47, 5.01 | 27, 35, 4.83 |
| | The words | 56, 60, 2.21 | 56, 60, 2.21 |
| 6,000 rows of it | The definition | 48, 58, 2.85 | 47, 50, 2.75 |
| Its topics | The definition | 49, 59, 2.06 | 49, 47, 1.97 |
| 6,000 rows of those, with `--join-text` | The definition | 36, 51, 2.58 | 35, 38, 2.46 |
| Debian's sections, with `--join-text` | The name | 54, 66, 1.72 | 54, 66, 1.72 |
| `whole`, with `--join-text` | The title | 66, 41, 1.63 | 68, 37, 1.69 |

An independent check cut 61,760 rows of WordNet into two texts, in five jobs. Rows that lacked one stated from 2 points too little to 10 too much, where they had run from 7 to 20.

**Still open: `rest-of-a-row-has-no-fitted-factor`.** A contest has 32 classes of few rows, and no other column. So it missed the sixth line, and cannot raise a vector that should make up for the text, as in the last.
One factor also cannot suit a column that only narrows the classes down, and a table with more features than an eighth of its sample's rows has none.
