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
