# Scoring in 16 bits, with exact labels

**The problem.** Three times the speed of 0.3.0 allows 27 µs for a row of listings, with its reading and its share of the loading.
[Exact scoring](scoring-speed.md) took 50. The models here have 80,000 classes (25 million listings) and 78,485 (`kernel`). Unless a run
is called quiet, it was on a Zen 3 with a load of 80 to 200 on 32 cores, and only its ratios count.

## Exact scoring cannot get there

A row with no features at all took 25.7 µs, nearly all of it for the exponentials and their sums. The guess that four pipes would do a
vector's ten operations in 2.5 cycles was wrong. A shift beside a multiply-add takes 0.67 cycles for the two, and a store beside two
multiply-adds 1.5. The best loop that we could write took 15 cycles for 32 exponentials, and 17 more for their weights, all in the first-level cache.

| Tried | Time against the scorer as it was |
|---|---|
| Ten operations for an exponential in place of twelve, with the range checked by one OR | 1.04 for listings, 0.95 for `kernel` |
| The same, with each step forced to cover four vectors | 1.00 |
| The same in assembly, with runs of 16, 32 and 64 blocks | 0.98, 0.95, 0.95 |
| Prefetching within a list, or the next list | 0.94 to 1.02, also for rows of 94 features with a vector |
| In a prototype, dense lists added in registers beside the exponentials, as integers or as 16-bit floats | No better than the prototype's lists |

All were dropped. We also worked through estimating a block's mass from its mean weights. Which blocks must then be exact depends on the
row's whole sum, so a cluster would need a second round to keep one machine's bits, and `kernel` would gain nothing.

One change was kept. Half of a folder's loading went to cache misses while entries were sorted by feature. Taking one range of features at a
time cut the building of listings' tables from 3.5 to 3.0 s, and of `kernel`'s from 5.8 to 4.1.

## What a compact file allows

Its weights have six or eight bits, and no cluster scores it. So it may round its sum a little, and may use what the earlier tables have found.

1. Every class gets a 16-bit score, straight from the stored bytes. Its error is at most 0.27% of its exponential for each feature.
2. That score is the upper half of its own exponential, after a correction by a parabola.
3. Whatever could be listed within that error, or is a 32nd of the sum, is scored again in `f32`.

A row whose scores might not fit is scored exactly. So are files of earlier releases, whose answers must not move, and files with vectors.

| Error in the best probability | Listings: mean, worst | `kernel` |
|---|---|---|
| The file's rounding, against its folder | 0.0033, 0.11 | 0.0090, 0.14 |
| The estimate, against the exact scoring of that file | 0.000022, 0.00046 | 0.000018, 0.00060 |

The five best labels were the same in all 139,834 rows. The test of a 100,001-class file's loss had to be eased from 1e-4 to 5e-3.

| Each line adds to the last that was kept | Listings, µs | `kernel` | |
|---|---|---|---|
| Exact | 49 | 58 | |
| The first version | 35 | 38 | |
| The type, and not a field, chooses the instructions | 25 to 28 | 28 | Kept. The compiler had run the portable path as well |
| Prefetching the next row's lists, or sorting the rows | 0.9 to 1.0 of that | 1.0 | Dropped |
| A table's addresses are reserved, so that 91% of it is in huge pages and not 44% | 24 to 26 | 26 | Kept |
| Four dense lists at a time | No change | | Kept. Rows with a description and 17,646 classes went from 57 to 39 µs. Until then, estimating had gained them nothing |
| Each row 32 times, so that all is in cache | 17 | 21 | |

Long rows gain least, since each class that is scored again costs a search in every list. For those rows, the whole command took 0.79 of exact
scoring's time with `--top 1`, 0.90 with 5, and 1.07 with 20, as the mean of two runs.

We first blamed the slow exponentials on how the compiler lowers a multiplication, and rewrote them twice for nothing.

The whole command took these seconds on an otherwise idle machine, whose host was not idle. The releases took turns, with models of their own.

| | 0.3.0 | Now | Each pair's ratio |
|---|---|---|---|
| 1,000,000 listings | 85.4, 120.8, 108.1 | 28.8, 45.7, 34.2 | 2.96, 2.65, 3.16 |
| 796,680 rows of `kernel` | 87.1, 127.5, 110.1 | 31.8, 46.9, 36.9 | 2.74, 2.72, 2.98 |

## Text with a vector

`evaluate` of a folder with 98,154 classes spent 80% of its time in scoring. Of that, 53% added lists and 28% multiplied the matrix, whose loop does
twelve useful multiply-adds in fourteen. We found no gain that keeps the bits. Through a cluster's client, the nodes decode the whole model for each 2 MiB of
rows. Downloading the model would save that, but would move its memory to the client. It was not built, and `--shared` remains the way to score many rows.

## The threads of `compact`

Each round decoded a few blocks and then shared out their features, so it waited for its largest block, which has ten times the mean's weights. Now some
threads decode while the others work on the last round. A feature's largest weight is found in the first pass, which saves one pass of four. The two were
not measured apart. The files have the same bytes.

On 32 quiet cores, the listings' model took 4.1, 4.2 and 4.2 s, against 7.0, 7.1 and 7.1. That is 9.5 busy cores against 7.3. The passes now use 20 to 24,
the vocabulary's compression about 11, and over a second goes to opening the model and writing the file on one.

## Estimating with a vector

`predict` of `whole` was to take 300 µs a row in place of 680. A compact file with a vector now estimates too: the vector's product stays exact, in `f32`, and takes the
place of the intercepts. **The target is missed.** These ran side by side at a load of about 120, on 100,000 rows and a model of 3 million rows in 97,917 classes.

| | µs a row in the scoring loop | Processor seconds of the command |
|---|---|---|
| Exact | 711 | 88.5 |
| Estimated, in tables of 16,384 classes | 593 | 72.3 |
| The same in tables of 4,096, so that the dense lists stay in the cache | 657 | 82.6 |

The five best labels were the same in every row, and the best probability moved by 0.00005 on average and by 0.0006 at most. No row's scores were out of the range of steps.
The product now takes 30% of the loop, waiting for dense lists 24%, and sparse lists 20%. A product of bytes could save at most that 30%, so it would miss the target too. It was not built,
since its error for 64 numbers has no bound near the promised one. Only a shortlist of classes can go much lower, and it would give up exact labels.

`compact` of that model takes 52 processor seconds: 45% in its three passes, 26% in compressing the vocabulary, and 15% in decoding blocks. Its lists take 2.3 bytes a weight, where
the model's blocks take 1.6. So a smaller file needs compressed lists. Neither was changed.
