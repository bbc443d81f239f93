# The same rows in any order

## The problem

A row's place in the shuffle was a hash of its number in the data set. A warehouse promises no order, so two exports of one table gave
two fingerprints, and the first model failed its audit against the second export. All else in ingest was already free of order: the
summaries add integers, and the samples keep the smallest hashes.

A place must therefore come from what the row holds. The difficulty is copies. A million equal rows have one hash, and an example
block holds at most 65,536 rows.

## The options

Only the last was built. The others were ruled out by arithmetic.

| Option | Why not |
|---|---|
| Fold copies into one row with a weight | A heavy row is learnt in one step, and held-out rows, counts and bounds would all change their meaning. |
| Send copies to one block, and treat only very common rows apart | No chunk can tell that a row is common: 900 copies may be in 900 chunks. If every row has 900 copies, a block gets 67 ± 8 distinct rows, and one block in four overflows. |
| Hash the numbered row | Rows that differ only in a dropped word, such as a SKU, become copies after they have been counted as distinct. |
| Leave the label or the weight out of the hash, so that renaming a class moves nothing | The empty texts of 80,000 classes would then share a block. |
| **Number the copies of each row exactly** | Chosen. |

Equal rows are numbered from 0, and the key is a hash of the row and that number. Which copy gets which number depends on the order, but
they are equal, so the blocks do not. The numbers come from the exchange that already counts terms: a chunk lists each distinct row as a
13-byte entry, and the shard replies with the number of copies in earlier chunks. No step and no message was added, and a scatter no
longer needs to know how many rows come before it.

**64 bits are too few.** Two different rows with one hash pass for copies, and then their order matters again. Among two billion rows
that has a chance of 10%. An entry has 94 bits, which makes it 1 in 10 billion. Within a block, 24 bits order the rows and their bytes break
ties, so a row in a run is no longer than it was.

## What it costs

Each row takes 16 more bytes in its chunk, 13 in the term list and 4 in the ranks, until it has been scattered. `plan` now counts those.
That took a small job from 29.9 MiB of reserved disk to 32.4, and out of a cluster that it had fitted. The reservation had room for one
run too many: it kept one spare for each node, although the next run is counted already. That one is gone.

Top-1 with the default options, for seeds 0, 1 and 2, with this change alone:

| | Before | After |
|---|---|---|
| `wordnet` | 58.59, 58.45, 58.51 | 58.48, 58.92, 58.72 |
| `places` | 46.46, 46.41, 46.45 | 46.26, 46.40, 46.40 |

Renaming a class or a column now draws another shuffle, as another order did. Two tests had relied on equal weights after a renaming.

A test of the calibration failed with a gap of 1.8 points against a limit of 1. It had been one lucky draw: over eight orders of a like
data set, the gap had a standard deviation of 0.50 before and 0.61 after, and means of −0.13 and −0.18. The test now pools five seeds and
three times the rows, with the same limit on the mean, which was 0.43. A reviewer found that 11 of 32 seeds had failed the old test under 0.3.0,
and that pooled gaps could cancel, so each model is also held to 2.5.

The simulator used reordered rows as the change to a job's files that keeps their shape. It now moves each label to the next row, and
another test shows that reordered files replace lost blocks.

With all of release 0.4.0's fixes (1de04f23), timed in turns with 48848879 on a quiet machine of 32 cores, `--ngrams 2`. Processor seconds
of three runs, and top-1 / macro recall / log-loss. The differences in time are within the spread of the runs:

| | 48848879 | 1de04f23 |
|---|---|---|
| 10 million listings | 380, 368, 315: 89.79 / 88.62 / 0.601 | 365, 354, 366: 89.74 / 88.59 / 0.602 |
| `kernel` | 1,906, 1,818, 1,656: 45.84 / 45.68 / 2.783 | 1,691, 1,567, 1,698: 45.80 / 45.61 / 2.786 |

## What is left

- A repeated section can no longer be seen within `assemble`, because two rows may share a place. The blocks' rows are added up
  against the catalogue's, as they were for a missing one.
- Terms still have 64-bit keys. If two different terms share one, they are one feature in any order, but its stored name is that of the
  first to be read. That would change the fingerprint and no answer. With 16 million kept terms among a billion, the chance that any
  kept term has such a twin is about 1 in 1,000, and the twin must also come first.
