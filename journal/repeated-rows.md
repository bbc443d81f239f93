# Rows that have been repeated

## The problem

A join, or two exports that overlap, gives every row some copies. A held-out row then had a copy that was learnt, so the calibration was fitted to rows that the model knew.
Three copies raised the log-loss on new rows by up to half, in release 0.3.0 too. They also tripled the sum of the steps, which cost up to 3 points of top-1.

## Telling repeats from chance

Copies cannot always be held out together. In a table of a few categories every row has hundreds of copies, and new rows will be copies too. Holding them all out would measure a model that had never
seen the label with those values. And a million copies of one row would outnumber all other held-out rows.

If rows are drawn independently, their numbers of copies follow a mixture of Poisson distributions, whatever the rows' distribution is. That bounds the number of rows with `k` copies by those with `k − 1` and `k + 1`.
The shards [number the copies](row-order.md) anyway, so they now also count them. The rows count as repeated if nine distinct rows in ten have copies, the counts have one peak, and the bound is clearly broken.
All other data keeps its bits.

Our first rule went by the commonest number of copies. It cost 6 to 11 points of top-1 where only a tenth of the rows, or only the small classes, had been oversampled, because the other rows got far too small a step.
Such data needs no help as badly: with 20 copies of a tenth of `maintainers`, the log-loss is 1.231, against 1.219.

A reviewer then found the same fault in small: five classes that were added once to 20 copies of `sections` got a top-1 of 0, where they had had 29. So the step and the classes' sizes follow the *fewest* copies
that any row has. Only the holding out follows nine rows in ten.

## What each change gains

Cells have top-1 and log-loss on new rows, from one run. Every training row has three copies, except in the first line.

| | `wordnet-words` | `german` | `sections` | Devices |
|---|---|---|---|---|
| Each row once | 31.19, 4.356 | 73.54, 1.023 | 79.30, 0.834 | 79.27, 1.193 |
| Release 0.3.0 | 28.34, 6.146 | 73.15, 1.482 | 79.82, 1.122 | 79.46, 1.277 |
| Before | 28.07, 6.386 | 73.15, 1.432 | 79.50, 1.244 | 79.42, 1.317 |
| Copies are held out together | 28.14, 4.543 | 73.02, 1.045 | 79.59, 0.829 | 79.28, 1.230 |
| And a class's size counts them once | 27.52, 4.609 | 73.13, 1.048 | 79.70, 0.833 | 79.26, 1.276 |
| **And they share one step** | 30.01, 4.426 | 73.65, 1.019 | 79.77, 0.831 | 79.55, 1.202 |
| And `C` is divided by three | 30.21, 4.405 | 73.71, 1.016 | 79.77, 0.827 | 79.64, 1.196 |

The last gains too little to change the documented `C`. With 100 copies of `thai`, a hundredth of the step lost 2.7 points. Its laps were split, and the parts' changes are averaged. So only the copies in one part share a step.

A model of repeated rows also expected no unknown words, and so warned of changed data at every query. That estimate now leaves a row out together with its copies.

## What is left

Ingest still counts every copy. So `--min-count` keeps terms that only one distinct row has, which may be the point that `wordnet-words` still loses. And 30 copies of `german` pass for large data, which gets no runs of
characters: its top-1 is then about 66. Rows that differ in an unused word are not copies, and over 126 copies of every row are not noticed.

## Groups in place of counts

The counts missed every uneven way of repeating rows. Since recipe 9, each example block asks instead whether its equal rows agree on their labels. If they do, they are held out
together. So are rows that share their rarer features or their vectors. Cells have the log-loss on new rows, and the mean probability less the top-1, from one run on 15,000 rows of WordNet.

| Copies | Release 0.6.0 | With groups and the search |
|---|---|---|
| None | 2.109, +6.8 | −0.6%, +4.0 |
| One to six | 2.640, +26.7 | −18.1%, +6.8 |
| Three of 80% of the rows | 2.515, +24.7 | −14.8%, +5.1 |
| Small classes oversampled | 2.524, +23.2 | −13.4%, −6.6 |
| Four sizes of each | 3.076, +33.3 | −29.4%, +6.8 |

At first each copy counted in the fit. The oversampled classes then decided it, and the last figure was −12.1.

**Two kinds of data need opposite rules here.** A log of queries has copies because some queries are popular, and new rows will be copies too. A join with the same
counts gives the very same file. We drew 40,000 rows of WordNet by popularity, and tested on further draws. The log-loss rose from 0.905 by 5%, and from 0.246 by 34% with a
steeper popularity. Top-1 stayed, and the mean probability fell 9 points under it. We chose the rule that errs towards doubt.

## Rows that recur

That choice was far worse than WordNet had shown. If nothing predicts the label of an unseen product, the fit on unseen products flattens every answer.

Most joins can be told from draws after all, by the bound on the counts above. Recipe 10 applies it to all data, after dividing the counts by their common divisor.
If it is broken, groups are held out whole, as before. Otherwise a share `r` of the groups is held out row by row, where `r` is the share of the distinct rows that occur more than once.
The counts are those of a sample of 1,024 distinct rows, without labels and weights. Where groups consist of variants, they are those of 1,024 distinct texts and vectors.

Geometric and Poisson counts keep the bound, and both a join and a log can give them. No rule is right for both, so we looked for the least harm. Cells have
the mean probability less the top-1, and the log-loss, on new rows from one run. Joins are of 15,000 rows of WordNet, and are tested on other rows. Orders are tested on further draws.

| Data | 0.6.0, all alone | 0.7.0, `r` = 0 | `r` as counted | Halved if features outnumber distinct rows |
|---|---|---|---|---|
| Join, one to six copies | +27.3, 2.646 | +8.0, 2.175 | +8.0, 2.175 | +8.0, 2.175 |
| Join, 1 + Poisson(2) | +26.2, 2.578 | +6.8, 2.162 | +6.8, 2.162 | +6.8, 2.162 |
| Join, geometric with mean 3 | +22.0, 2.461 | +7.0, 2.171 | +14.4, 2.267 | +10.7, 2.211 |
| Join, 1 + Poisson(5) | +33.5, 3.046 | +8.2, 2.198 | +30.2, 2.829 | +16.8, 2.312 |
| Small classes oversampled | +27.4, 2.723 | −5.7, 2.192 | +9.9, 2.221 | +2.2, 2.178 |
| Orders, four categories, random labels, 10 a product | −0.4, 0.004 | −86.0, 1.973 | −0.4, 0.004 | −0.4, 0.004 |
| The same, 3 a product | −9.1, 0.460 | −80.4, 2.045 | −20.6, 0.551 | −20.6, 0.551 |
| The same, by Zipf's law | −3.2, 0.144 | −83.5, 1.965 | −6.7, 0.173 | −6.7, 0.173 |
| Orders, WordNet by Zipf's law | −0.3, 0.556 | −14.4, 0.681 | −2.7, 0.566 | −4.9, 0.585 |
| Orders, texts with random labels, a shop and a day | −0.8, 0.149 | −85.7, 2.223 | −1.9, 0.149 | −11.2, 0.241 |
| Orders, 600 vectors | −59.3, 0.966 | −83.0, 1.893 | −3.1, 0.080 | −3.1, 0.080 |

Halving `r` for all data failed: the four categories were then at −38.6, and the vectors at −45.4. With few features, learnt and unseen rows get scores of the same size, so no
calibration suits both. With many, the learnt rows have the larger scores.

Those joins were all of text. A tester then oversampled tables and vectors with replacement, which gives exactly the data of orders. We drew 18,000 rows from 3,000, and
tested on others. Cells are as above, for each factor on `r`.

| Data | 0 | 1/8 | 1/4 | 1/2 | 1 |
|---|---|---|---|---|---|
| Resampled, 4 categories | +5.2, 2.52 | +9.2, 2.55 | +13.2, 2.60 | +23.6, 2.87 | +51.7, 5.20 |
| Resampled, 12 categories | +3.6, 2.63 | +10.4, 2.69 | +15.8, 2.79 | +26.0, 3.08 | +58.4, 6.63 |
| Resampled, 20 numbers | +6.4, 2.51 | +11.9, 2.57 | +15.3, 2.63 | +24.6, 2.86 | +57.4, 6.66 |
| Resampled, a vector | +4.8, 1.85 | +8.8, 1.88 | +12.5, 1.92 | +22.5, 2.15 | +39.9, 3.70 |
| Orders, 4 categories | −86.0, 1.97 | −77.8, 1.52 | −64.8, 1.06 | −38.6, 0.50 | −0.4, 0.00 |
| Orders, 8 categories | −86.5, 2.01 | −59.0, 0.90 | −38.2, 0.48 | −17.1, 0.19 | −0.2, 0.00 |
| Orders, a vector | −83.0, 1.89 | −72.8, 1.40 | −62.7, 1.07 | −45.4, 0.67 | −3.1, 0.08 |

No factor keeps both kinds within 15 points, and only the new rows differ between them. Too sure an answer does more harm than too unsure a one. So with few features, the factor is 1 only for rows of up to
four values, which are the likeliest to be equal by chance. It falls with the square of the length, to a sixth. The rest is a known issue, `resampled-rows-look-like-recurring-ones`.

### No calibration serves both

A table of four categories is far too sure after resampling, where 0.7.0 was not. So we trained on one file, and tested that one model on both kinds of new rows.
Cells have top-1 and the mean probability. The last column is the best rising function of the stated probability, fitted on the test rows themselves.

| The file | Release | Other products | Further orders | The best errors |
|---|---|---|---|---|
| 18,000 draws from 3,000, with a signal | 0.7.0 | 24.6, 28.4 | 89.3, 27.5 | +32, −32 |
| | 0.8.0 | 24.7, 75.8 | 89.9, 81.6 | +29, −29 |
| 10,000 draws from 1,000, with random labels | 0.7.0 | 5.1, 12.7 | 100, 14.2 | +35, −35 |
| | 0.8.0 | 5.0, 82.7 | 100, 99.7 | +18, −18 |

The file is the same, so no rule in training can tell the two uses apart. Nor do the answers' probabilities tell a known product from a new one. Release 0.7.0's worse error is
larger than the present one on both files. Only a model that looked each query up among its training rows could serve both.

## Asking

So `--copies` asks, and the guess is printed and no longer tuned. Artefacts are held out together whatever their labels and counts, and recurring rows one by one.

The answer also settles `--min-count`. Copies lie in any chunks, and are only numbered in the exchange that counts the terms, so leaving them out would take a second
exchange. Instead each chunk lists, for each term, the hashes of up to `--min-count` of its distinct rows. That is exact, and costs nothing without the option.

`--group-column` gives each stored row 24 bits of its group's hash, above its class. Groups that collide are only held out together.
