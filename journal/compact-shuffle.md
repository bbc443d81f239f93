# Shuffling words, and not features

**The problem.** With `whole` on 128 machines, assembling took 119 s of an ingest of 272, and was the job's longest phase. A machine sent 15.8 GB in it, at 166 MB/s.
Its cores spent 16% of that time in our code and 26% in Linux, much of it finding and clearing fresh pages. Six steps failed on full disks.

**The roofline.** A row must reach two machines. It is stored in 380 bytes, but all its features follow from its words and its vector, which took 162 in a trial.
At the measured 166 MB/s, two copies of 170 bytes take 32 s.

## What was built

- **Rows travel coded.** A run has each row's words, and each holder works out the features with a table of the commonest terms ([counting.md](counting.md)).
  A row that coding would not shrink, such as a long text with many repeats, travels as it is stored. So do numbered features, and all rows of small jobs and of `train`.
  The blocks have the same bytes as before, so nothing that is stored has changed.
- **The home relays a block's coded rows** to the second holder. Before, a second holder either read all the runs itself, so that a slow machine sent its rows twice, or was sent the built block.
  Relays are read from the start, in up to half of a node's steps, because the link between two machines is slower than one machine's link to all.
- **A built block stays in memory until it is indexed,** and is written past the page cache. Before, it was copied into fresh pages of the cache, read back into other fresh pages, and checked three times.
- **The steps that profile the classes** no longer queue behind the reads of blocks. They had taken up to 17 s, and indexing waits for them. This was not timed.
- **A laggard stays a home if training needs its memory.** On the 128 machines, sparing seven had filled the others' disks, and the slices no longer matched the homes. So loading pulled another 3.7 GB on each. This was not timed either.

## Measurements

`whole` with 3 million rows in 2,990 classes and `--terms plain`, as processes on an otherwise idle machine of 32 cores. 2c504cf1 and abb3a11f ran in turns, three times each, and all the runs are given.
The second build also has [the second runs of late steps](late-steps.md). **The changes were not timed one by one.**

| | Before | After |
|---|---|---|
| **4 nodes of two threads, with no limit on their links** | | |
| Bytes a row from the end of scattering to the first tile | 773, 780, 775 | 542, 498, 513 |
| All bytes a row until the first tile | 979, 987, 983 | 753, 712, 724 |
| Processor µs a row until the first tile | 23.5, 23.2, 21.3 | **25.4, 24.8, 24.7** |
| Seconds until the first tile | 7.8, 7.7, 7.0 | 7.5, 7.4, 7.3 |
| **16 nodes of one thread, with links of 100 Mbit/s** | | |
| Bytes a row while assembling | 857, 856, 857 | 578, 570, 564 |
| Seconds of assembling | 17.8, 16.9, 16.9 | 12.4, 11.0, 11.1 |
| Seconds until the first tile | 28.2, 26.2, 28.2 | 21.5, 20.9, 22.4 |
| The same with one link at a third | 45.5, 40.4, 41.4 | 33.1, 33.3, 33.3 |
| Processor seconds of `train`, with one epoch | 78.8, 80.4, 74.2 | 77.3, 75.9, 75.3 |

By arithmetic, about 100 of those bytes are the catalogue's names, which a large job hardly notices. A job this small also has few pairs of words that are worth a place in the table.

**Three targets were missed.**

- The bytes until the first tile were to be 0.45 of the earlier ones. With the changes to counting they are 0.68 of release 0.10.0's 1,070, at this size.
- The processor time until then was to be 0.55. This change **raises** it by 7%. Expanding a row took about 1.3 µs on a busy machine, and both holders do it. The time in Linux fell by only 0.5 µs.
  Where only cores bind, short rows lose too: 26 million listings on six nodes assembled in 3.9 s in one run, against 2.6 and 2.7.
- One link in 16 at a third was to cost 1.15 of the calm time. It costs 1.55, and cost 1.47 before. Six or seven of the twelve added seconds pass in counting, because the slow node's term lists must cross its link.
  A link is judged only once reads from it take eight times as long as others, which is late or never.

**On 16 separate machines assembling gained no time.** They had 8 cores each, without AVX-512, and `whole` had 250 million rows. These are the median machine's figures for assembling, from one run of each build:

| | Release 0.10.0 | ab86394e |
|---|---|---|
| Seconds | 49.5 | 50.1 |
| GB sent | 12.5 | 7.3 |
| Core-seconds in our code | 113 | 172 |
| Core-seconds in Linux and the network | 168 | 117 |

Their links carried 253 MB/s before, where the 128 machines' had carried 166. So the cores bound, and expanding the rows cost what the links saved. The fingerprints were equal.

## What was planned and not built

These are judged by arithmetic, and were not timed.

| Plan | Why not |
|---|---|
| Push the rows, in place of reading them | The bytes are the same. A reader never gets more than it has reserved memory for, and a lost source is simply made again |
| Send the blocks in waves, so that scattering overlaps the links | A chunk would be decoded once for each wave, or its coded rows be kept, which is what a run is |
| Let homes collect the runs while others are still being made | It hides the first hop, but no block is complete before the last run, so building and indexing no longer overlap anything. About 8 s of 50 were to be gained |
| Store the coded form | The data's hash is that of the stored blocks, so each must be built once anyway. Every later load would need the table |
| Give the laggards smaller shares of the blocks | Which machines are slow changes from phase to phase. Idle nodes [take over their steps](late-steps.md) instead |

The phases of ingest share one mechanism for retries and second runs, but each still has its own code for adoption and for what it keeps.

## What binds now

Each of two holders expands every row, so the second copy costs processor time where it had cost bytes. That pays only where the links bind.
Expanding is scalar code, which is the next thing to speed up. Scattering still ends before assembling begins.
