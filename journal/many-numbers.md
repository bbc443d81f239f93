# Many number columns that say the same thing

## The problem

[Each column's length](table-scaling.md) followed from its own relevance alone. So 64 columns that summarised the title had a
squared length of 66, beside the title's 2. On WordNet such columns took top-1 from 67.2 to 41.8.

The sets here have 400 classes: 32,000 rows of `synth --listings`, and 24,000 entries of WordNet with single words as features.
*Summary* columns are an SVD of the text's tf-idf. Cells have top-1 from one run, and another seed moves it by about 0.2.

## How long the numbers should be

We multiplied the squared length of every number column by one factor.

| Factor | 1 | 0.3 | 0.1 | 0.03 | 0.01 | The text alone |
|---|---|---|---|---|---|---|
| Listings, one useful number | 89.7 | 89.6 | 89.5 | 89.5 | 89.4 | 89.3 |
| Listings, 64 summary columns | 86.9 | 87.6 | 88.3 | 88.6 | 89.0 | 89.3 |
| WordNet, 64 summary columns | 41.8 | 53.6 | 61.4 | 65.7 | 67.2 | 67.2 |
| WordNet, 32 weak and independent numbers | 71.8 | 76.5 | 76.3 | 72.6 | 69.6 | 67.2 |
| WordNet's head words, and a summary of the whole entries | 35.0 | 39.1 | 41.3 | 41.9 | 40.2 | 26.1 |

Useful or not, many columns were best with a total of about a quarter of the text's squared length. A few were best as they were.
The bins also counted in a row's length, from which the step and the margin follow. That cost up to 0.5 points however short they
were, so they no longer count.

## The options

- **Whitening** alone cannot do it. The summary columns are uncorrelated already, and repeat only the text. It would also make each
  feature a mixture of columns, which has no name and no match in a warm start. Dividing a column's length by the sum of its squared
  correlations does the same for copies, and is kept.
- **Fitting the lengths on the sample** was not built. The sample has eight rows of a class, at which a summary looks far better
  beside the text than it is with all the rows.
- **One budget for all the numbers** would let an embedding take the share of a price. So columns that repeat the text are told
  apart, by whether the text foretells their differences within a class. That found all 64 summary columns and no independent one.
- **A large budget for a few repeating columns** cost 1.4 to 2.6 points with 4 to 16 summary columns. They now get 0.4 of the
  budget of many, however few they are, unless the label nearly decides them, as a country does latitude.
- **A budget of their own for those decided columns** let a few columns of a summary through, and cost 80,000 listings 0.45 points.
- **A budget that grows with the square of the fewness** cost `regions-9` about 0.9 points. It grows with the cube.

## The result

| Number columns | Before | After | Without them |
|---|---|---|---|
| Listings, 64 summary columns | 86.9 | 89.3 | 89.2 |
| … 32 copies of one useful number | 88.7 | 89.5 | 89.6 with one |
| WordNet, 64 summary columns | 41.8 | 67.5 | 67.2 |
| … 128 noisy mixtures of them | 30.0 | 67.5 | 67.2 |
| … 64 and a useful number | 51.4 | 75.9 | 76.1 with that number |
| … 8 of them | 63.0 | 67.1 | 67.2 |
| … 32 weak and independent numbers | 71.8 | 75.7 | 67.2 |
| WordNet's head words, and a summary of the whole entries | 35.0 | 40.9 | 26.3 |
| Three useful numbers, and 30 copies of one, with no text | 26.6 | 28.8 | 28.5 |

On real tables, `regions-3` went from 85.0 to 85.1, `regions-9` from 84.3 to 83.7, `countries-4` from 95.3 to 95.1, `wordnet-12` from
58.4 to 58.6 and the digits from 94.4 to 94.8. The shuffle changed meanwhile too, and another seed moves `regions-9` by 0.4.

## What is left

One to four summary columns still cost WordNet about half a point. Columns are compared in pairs, so the time for this grows with
the square of their number, as that of reading the sample already did.

## A column that is nearly always one value

A column that was zero except in the rows of a rare class got up to 255 bins for those rows, about one each. With 40 such rows
beside useful columns, the class's recall was 58% even with whole laps. Rare values now get a bin for every 16 rows, which gave 100%.
If nothing else in the table says much, those rows are also far longer than the rest, and stayed at the cap on a row's step. Where the
value gave the class only 60% of the time, their log-loss was 3.3. They now count as [long rows](long-rows.md), and it is 1.0.
