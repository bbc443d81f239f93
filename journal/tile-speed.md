# Faster tiles for many classes

## The problem

At ef6f374, `kernel` (20 million rows in 78,485 classes) scored 33 other blocks for each row and added 1,200 terms to its hints. In a profile,
adding to hints took 31% of the time in tiles, choosing rows 11%, and scoring and updating most of the rest. A row's score was a chain of dependent steps
that ended in an unpredictable branch, so rows did not overlap. The index and the weight table also had arrays as long as the list of all features.

## The result

Whole `train` commands on `kernel`, each pinned to 8 cores of one virtual machine of 32. The two builds ran side by side. In the first round a third
job ran as well, which slowed all three. Other changes between the two commits, such as those to ingest and calibration, are included.

| | ef6f374, seconds | b172077, seconds | Ratio | Top-1, old and new |
|---|---|---|---|---|
| Single words | 289, 259, 262 | 169, 140, 146 | 0.56 | 43.08, 43.23 |
| `--ngrams 2` | 341 (the first round only) | 217, 209, 207 | 0.64 in the first round | 46.04, 46.00 |

The target of two thirds is met, and the aim of one third is missed. Most of the gain comes from scoring about 18 other blocks for a row in place of 33.
With 10 blocks, top-1 was under 43%.

Top-1 elsewhere, old and new, from one run each: `places` 46.37 and 46.21, `wordnet` 54.70 and 54.53, `catalogue` 77.13 and 77.11, `uneven` 60.59 and 60.73,
`many-classes` 50.90 and 50.96, `short-rows` 72.76 and 72.78, and 2.5 million listings 88.96 and 88.75. On a busy machine, `many-classes` and the listings took
about half the processor time. Jobs with few blocks gained nothing. `long-rows` took 18% more time at about cec4539, and dense data 7 to 19% more, probably because a row that
makes an update is now scored twice.

## What changed (cec4539 and b172077)

| Change | Why |
|---|---|
| Rows are scored 32 at a time, and only those that pass the draw are scored again and trained | No branch waits for a score. This replaced the two hand-written vector lookups |
| A feature's slot is found through pages of 16 | A quarter of a byte for each feature of the data, where it was four bytes |
| Hints leave out a feature whose rows number under about a 32nd of the example blocks, and use at most twice as many features as a block has non-zeros | The index is in proportion to its block |
| Large buffers start on a huge page | A prefetched random read took 7 ns from huge pages and 15 ns from small ones |
| Small masses are rounded at random to 2^−8 | Most become zero, and the row's sum is not touched. Top-1 did not move |
| The mass from which a row is certain to be scored falls fivefold over the job | Large steps are noisy anyway |
| With many blocks, a row keeps up to 0.3 of its last `R` | The estimate from one epoch's draws is noisy |
| The draws are spread evenly over epochs and blocks | A row is scored about as often as its chance says |
| A term `t` counts as `1.3·t²/(t + 0.3)` in a hint | The steeper curve overrated large terms |

## Which rows to score

One run each on a quarter of `kernel`'s files, with 97,000 test rows. `m` is the mass from which a row is certain to be scored.
The variants that are not in the product were edits of a line or two, and were not committed.

| From ef6f374 | Top-1 | Other blocks scored | Terms in hints |
|---|---|---|---|
| As it was, `m` = 0.2 | 59.37 | 22.9 | 946 |
| `m` = 0.6 | 58.92 | 7.9 | 309 |
| That, with even draws | 59.01 | 7.8 | 300 |
| That, keeping 0.4 of `R` instead | 59.29 | 7.1 | 269 |
| That, with the flatter curve instead | 59.15 | 5.7 | 213 |
| `m` from 1.2 down to 0.2 | 59.04 | 9.9 | 392 |
| `m` from 0.2 up to 1.2 | 58.90 | 7.6 | 292 |
| A chance in proportion to the mean mass, not its root mean square | 59.38 | 15.7 | 595 |
| All that was kept, with `m` from 1 down to 0.2 | 59.43 | 8.1 | 171 |

The mean looked best there, but it lost 0.5 points on `places`, and gave only 42.6% on all of `kernel` with 10 blocks scored. So the root mean square stays.
These gained nothing: letting a boosted gradient or mass pass 1, putting `R / Z` into the bucket, and a class order from square roots of the profiles with more iterations.
Keeping 0.4 of `R` gained 0.5 points on `places` (494 blocks), but lost 0.2 on `catalogue` (125) and 0.4 on `uneven` (16). So the share rises from 0 at 128 blocks.

On all of `kernel`, at cec4539 with `m` from 1 down to 0.2, one run each. The test has 40,000 rows.

| | Top-1 | Other blocks scored | Terms in hints |
|---|---|---|---|
| As described | 43.02 | 17.6 | 413 |
| Half that `m` | 43.21 | 27.8 | 719 |
| Hints may cost 1.2 of the scoring, not 0.5 | 43.15 | 16.3 | 1,079 |
| Hints from features in at least 64 rows, not 16 | 42.93 | 19.3 | 488 |
| A first step of 3 | 43.21 | 19.7 | 446 |
| **Neighbours share 0.15, not 0.1** | 43.18 | 18.3 | 424 |

What is left is mostly waiting for memory: a scored row costs about four cache misses, and a list in the index three.
