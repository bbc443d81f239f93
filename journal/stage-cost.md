# What a stage and a tile cost

## The problem

At 7c7bb4c a cluster used far more processor time for an epoch than `train` did, and the excess grew with the number of slices. Opening a class block and closing it
again took about 50 ns for each row of weights. On 2.5 million listings that was as long as twelve tiles, and a stage on one of 16 slices has only six.

The tiles themselves spent most of their time waiting for memory. On `kernel`, a quarter of a tile went on finding the weights of its rows' features.

## The result

These are the processor seconds of a mean epoch, summed over all nodes, with `--ngrams 2`. The first epoch is left out. Each is one run, on a machine that other work
kept overloaded, so differences under a tenth mean nothing. The builds also differ by changes to the class order and to the rounding of values. Every cluster run had the fingerprint of its build's `train`.

| Job | Build | `train`, 8 threads | 4 slices, on nodes of 2 threads | 16 slices, on nodes of 1 thread |
|---|---|---|---|---|
| 2.5 million listings, 10 epochs | 7c7bb4c | 6.5 | 10.6 | 23.5 |
| | dbe01d1 | 4.4 | 6.0 | 9.9 |
| A quarter of `kernel`, 4 epochs | 7c7bb4c | 14.3 | 22.6 | 36.3 |
| | dbe01d1 | 11.2 | 14.1 | 20.7 |

So the cluster's excess over `train` fell to between 0.32 and 0.43 of what it was. It is not gone.

A whole `train` on `kernel` with single words took 750 processor seconds at dbe01d1, with a top-1 of 43.19%. Beside it, ef6f374 took 1,768. They had 2 and 6 threads, so that they
would end at about the same time. That ratio of 0.42 was 0.56 in [tile-speed.md](tile-speed.md), where it is of wall time. **The aim of one third is still missed.**

No change here altered a bit. We checked each against the digests of the blocks and the mass of some hundred real laps, and against the fingerprints of five learner sets.

To compare two variants on that machine, we saved a job's state after its fifth epoch and ran the same laps with both. They ran either side by side or in turns on one thread.
The figures below come from those runs. "Listings" are 12 or 16 million rows unless a size is given.

## A class block between two stages

| Form | Opening and closing, for each row of weights | Bytes, against the stored form |
|---|---|---|
| The stored encoding (7c7bb4c) | 52 ns | 1 |
| The same bytes, read and written by AVX-512 without branches (2004907, removed in 3920e66) | 38 ns | 1 |
| **A snapshot** (9a1c7b7) | 14 ns | 1.07 on 2.5 million listings, and 1.04 on 12 million |

We first tried to keep one format, because that is simpler. But a row's kind decides where the next row starts, and selecting among eight kinds without a branch took about 90 instructions
for each row. A snapshot keeps features, masks and weights in separate arrays, so that one instruction packs a whole row or 64 bytes. It also needs no sorting, since it is never hashed.

We did not build two other designs. Sending the hash table itself would take two to three times the bytes, and sending a byte already costs more than rebuilding it. Decoding only the rows that a stage touches would
still have to build the table and find the peaks, which are most of what is left.

The snapshot's speed needs AVX-512 with VBMI2. With AVX2 it takes 2.6 to 4.2 times as long, which is about what the stored encoding took. That, and tiles that are 3% faster on listings and 17% on `kernel`, is
why both kernels stay.

**Each block was two writes to its socket,** one of them for its four bytes of checksum, and each write could wake the receiver. A stage's blocks and checksums now share writes of up to 128 KiB. Together with
small buffers that no longer ask the allocator for an alignment, that took an epoch on 16 slices from 12.0 to 10.7 s (30fcde8).

## Tiles

| Change | Why | Time of a tile |
|---|---|---|
| A hash table with one cache line for each bucket finds a feature's row (34667e2) | The table of pages had 1.4 MB for the data's features and a line for nearly each of the block's. This one has 26 bytes for each of the block's | 0.90 on `kernel`, and 0.86 to 1 on listings |
| Each run of 32 rows has its highest hint and key (c6c746e) | Choosing rows had read 120 KB of keys and as many hints in every tile. Most runs are now ruled out by one lane of one comparison | With the next two rows, 0.77 of 7c7bb4c's on `kernel` and 0.57 on listings |
| Lists and bitmaps are walked without branches on their length (c6c746e) | Most lists are short | |
| A wide non-zero takes six bytes, not eight (c6c746e) | Fewer cache lines for a row, and a seventh less memory. Most text has since moved to the packed form | |
| An epoch's normalizers and mass share huge pages (03f5fda) | Each example block's arrays were too small for one | 0.86 on `kernel`, 0.91 on listings |
| A batch's rows are prefetched in short loops (0fcee6d) | See below | 0.90 on `kernel`, 0.97 on listings |
| A row that is trained reuses its batch's lookups (76f526f) | A row of the block's own classes was looked up four times | 0.96 on `kernel`, 0.90 on listings |
| Without screening, the next batch is prefetched (dbe01d1) | The processor's own prefetching did not keep up | 0.8 on `dense`, and 0.85 to 1 with `--exact` |

We had spread the prefetches evenly between the rows' arithmetic, as is usually advised. But 12% of a tile's samples then fell just after one prefetch instruction. It seems that a prefetch
cannot retire until its address is translated, which is slow in a virtual machine. In a short loop several translations overlap.

These gained under 2%, and were not committed: a hash table with more buckets, prefetching all of a batch's weights at once, and compiling the stored encoding for AVX-512. Leaving out the prefetch
of the hash buckets cost 13 to 27%, although the table is only 200 to 400 KB.

Indexing an example block fell from about 80 to 65 ns for each non-zero, in runs side by side, by filtering entries without a branch and with the processor's own instruction for counting bits. Much of the rest is the
first touch of new memory.

## What is left

- **A cluster still takes more processor time than `train`.** With 16 slices, restoring and saving snapshots is a fifth of an epoch, and TLS, copies and the operating system are about 30%.
  Both are in proportion to the model's bytes times the slices. Only fewer slices would remove them.
- **A tile has no single large cost.** On `kernel`, hints are 27%, prefetching and unpacking rows 14%, finding weights 14%, scoring 14% and training 15%.
- **The first opening and the last closing of a lap** still use the stored encoding, and are 11% of a lap on 16 million listings and 4% on `kernel`.
- **The longest part of a lap** is 0.9% of an epoch's work on 16 million listings, and 0.3% on `kernel`. Its stages follow each other, so with more than about 110 threads it would set the
  length of such an epoch. Shorter parts would change the bits.
- The planner's costs of screening and scoring were fitted before these changes, so it overestimates a first epoch on listings about threefold. Later epochs use what was measured.
