# One scorer, and its limit

**The problem.** Predicting a row cost several times as much as training on it for ten epochs. There were two scorers:
one for folders and clusters, and a faster one for compact files. Both read the whole model before the first answer, so
one row took up to 7.2 GB. `compact` ran on one core, through temporary files of 15 times the weights.

The two models used throughout were trained by 0.3.0:

| | Classes | Features | Weights | Non-zeros | A row's features | Its block rows | Its weights |
|---|---|---|---|---|---|---|---|
| 25M listings | 80,000 | 10.3M | 219 MB | 82M | 17 | 8,600 | 115,000 |
| `kernel`, 4 epochs | 78,485 | 5.8M | 522 MB | 452M | 13.5 | 9,300 | 206,000 |

## The limit

A probability needs every class's score. With AVX-512, we estimate that a block of 32 classes takes 7 cycles for its
exponentials and their sum, 6 to 8 to add its three or four rows, and 3 to read them. That is about 19 cycles, or
**17 µs a row** for 2,500 blocks at 2.8 GHz, and reading the text adds 3 to 5. So 43,000 rows a second is about the limit
for 80,000 classes, and 85,000 is beyond it unless classes are skipped.

We had hoped to skip most. But the blocks within 20 of a row's best score number 1,207 for listings and 2,328 for
`kernel`, and the others still hold 0.65% and 1.6% of the mass outside the best. No bound could save much.

## What was tried

These are µs of processor time for a row, without reading it. The machine was saturated (load 30 to 58 on 32 threads), and
the same program varied by 15%. So the order is more certain than the sizes. Each line adds to the last that was kept.

| Change | Listings | `kernel` | |
|---|---|---|---|
| 0.3.0, folder | 190 | 510 | |
| 0.3.0, compact file | 95 | 115 | |
| Lists of vector-sized entries, and sums without a maximum; 64 blocks to a table | 77 | 73 | |
| 128 blocks | 71 | 72 | |
| 256 blocks, whose scores fill the first-level cache | 57 | 69 | Kept |
| Add up a run of blocks' exponentials side by side, in pairs | 48 | 52 | Kept |
| `i8` entries, where the multiples fit | 43.5 | 52 | Kept |
| Sort each batch by its common features | 42 | 47 | Dropped: no gain beside the next |
| Prefetch the next row's lists during the exponentials | 39 | 41.5 | Kept |
| Reset the scores in that loop too | no clear gain | | Kept |
| A longer first prefetch, or to another level of cache | no gain | | Dropped |
| The final code, measured again later | 42 | 46 to 51 | |
| One row over and over, so that all is in cache | 33 | 33 | |

Three designs were only estimated. Keeping the old sum's bits needs a pass for each block's maximum, and at least 22 µs.
So the sum changed, and **a stored model's probabilities move by up to 5e-6**, which tests/upgrades now allows. Separate
tables for common features, and adding one feature to many rows at a time, came out no faster.

A compact file's lists become the same tables, and took 51 µs against 95 for its own scorer, which is deleted.

A vector column is a product of matrices in `f32`, twelve rows at a time. By estimate, 64 numbers for 100,000 classes
add 72 µs, so such a model is bound by that product. Eight-bit arithmetic would be the next step.

**A mistake.** The first sum made a `Partial` larger on the wire, and the simulator's slow links failed. It was made
smaller again.

## Few rows

A model now builds tables of only the features that its first rows have, and reads all its weights once many rows have
come (`resident.rs`). That takes 0.6 to 0.8 s from a folder and 0.02 s from a compact file, against 2.3 to 7 s for all.
A catalogue's index of keys went from a hash map to 8 bytes a feature, and from 0.9 s to 0.13 s.

What is left is the vocabulary, at 29 bytes a feature for listings. A compact file stores that compressed, so one row of
listings still takes more memory than the file has bytes.

## The whole command

This is one run of `predict --threads 1` to Parquet, loading included, at a load of about 130 on 32 threads. **It misses the
target of 43,000 rows a second**, and no run on a quiet machine has yet said by how much. `benches/scoring.py` is for that.

| | Rows | Rows a second of processor time | Memory for one row | The model's size |
|---|---|---|---|---|
| Listings, folder | 1,000,000 | 18,300 | 333 MiB | 335 MiB of weights and catalogue |
| Listings, compact | 1,000,000 | 17,900 | 431 MiB | 266 MiB |
| `kernel`, folder | 794,090 | 15,000 | 218 MiB | 498 MiB of weights |
| `kernel`, compact | 794,090 | 15,700 | 252 MiB | 925 MiB |

`compact` took 26 s and 40 s at that load, where 0.3.0 had taken 39 s and 78 s at a lower one. The listings' new file
printed the same answers as the old one for 100,000 rows.

## A second look, on AVX2

These runs are on a Zen 3 at 3.26 GHz, with models of 0.5.0. A row of listings adds 5,300 entries of 32 weights, and one of `kernel` 8,000.

**Can classes be skipped?** We gave an oracle each block's true mass, and asked what share of the blocks it must score exactly to keep the
best probability within 3e-6. No bound can do better. The manual promises 1e-5.

| The other blocks' mass is | Listings | `kernel` | `many-classes` |
|---|---|---|---|
| Left out | 76% | 90% | 96% |
| Estimated to 10% | 50% | 81% | 92% |
| Estimated to 1% | 18% | 60% | 77% |

Nor does a precomputed base help: a row touches each block two or three times. So every class needs its exponential.

**The limit.** In a loop of their own, a block's exponentials took 18 cycles. Scheduled by hand they took 16, and 12.5 without any guard against
large or small scores. An entry took 8.5 cycles, or 6.3 with its scores in the first-level cache. At 16 and 6.3, a row of listings takes **23 µs**
and one of `kernel` 27, before the rare features, the reading and the loading. Three times 0.3.0's speed allows 27 and 39 µs for everything.

The variants below took turns in one process on a busy machine, so only their ratios count.

| Change | Time, listings | `kernel` | |
|---|---|---|---|
| Find notable blocks by each run's peak, which also replaces the upper clamp; a monic polynomial; sums by shuffles | 0.85 | 0.91 | Kept. The three were not measured apart |
| Then explicit vectors | 0.99 | 0.96 | Kept |
| Tables of 128 blocks | 1.08 | 1.05 | |
| Tables of 512 blocks | 0.98 | 1.00 | Dropped: building one takes twice the memory |
| No prefetch during the exponentials | 1.05 | 1.02 | |
| Multiples interleaved in 32-bit words, in place of sign extension | 1.00 | 1.03 | |
| Multiples as 16-bit floats | 1.01 | 0.99 | |
| Rows sorted by their features, or each repeated 64 times | 1.0 | 1.0 | So memory is not the limit |
| Scores in 16-bit fixed point, with a quadratic exponential | 0.53 | 0.64 | Only timed. Its answers were wrong, and at best would be good to about 1e-3 |

So only giving up the promised precision could come near the target, and we kept the precision. Probabilities moved by under 1e-7.

These are rows a second of the whole `predict --threads 1`, in three alternating runs on a quiet machine. Each release trained its own models, and the
newer listings model has over twice the weights. **The target of three times is missed.**

| | Rows | 0.3.0, compact | Now, compact | Now, folder |
|---|---|---|---|---|
| Listings | 1,000,000 | 12,260 to 12,370 | 19,860 to 20,690 | 18,480 to 19,090 |
| `kernel` | 796,680 | 8,570 to 8,690 | 14,340 to 15,420 | 13,780 to 14,190 |
| `many-classes` | 1,000,000 | 23,500 to 23,820 | 33,440 to 36,540 | 31,750 to 34,220 |

**One row.** A model's first two rows now find their keys by going through all of them, which saves the index. A compact file's units and lengths stay
in their stored order, without the pages that are zeros. For listings that is 252 MiB from the folder and 308 from the compact file of 468, against 357
and 459 before. The file of 0.3.0's smaller model has 257 MiB, and one row from it still takes 303. Our first version saved less, because counting the
unseen values built the index after all.

**Python and the server** gave the command's probabilities for each of 40,000 rows. These are their µs of processor time for a row, in one run on a busy
machine, without loading. The whole listings have a vector, and only 9,802 classes.

| | Listings | `kernel` | `many-classes` | Whole listings |
|---|---|---|---|---|
| Python | 59 | 79 | 32 | 92 |
| The server, 1,000 rows a request | 55 | 70 | 30 | 93 |

**Many threads.** On 32 quiet cores, `predict` kept only 16 busy, and `compact` of the listings 4.5, for 11 to 13 s. `predict` now writes one batch while it
scores the next, and its batches grow with the threads. `compact` has more compressors, and uses its lists of weights again, which cut its page faults from
1.8 to 1.1 million. Neither change has been timed on a quiet machine.
