# Shuffling words, and not features

**The problem.** With `whole` on 128 machines, assembling took 119 s of an ingest of 272, and was the job's longest phase. A machine sent 15.8 GB in it, at 166 MB/s.
Its cores spent 16% of that time in our code and 26% in Linux, much of it finding and clearing fresh pages. Six steps failed on full disks.

**The roofline.** A row must reach two machines. It is stored in 380 bytes, but all its features follow from its words and its vector, which take under half of that.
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

Each of two holders expands every row, so the second copy costs processor time where it had cost bytes. That pays on real links, and not between processes on one machine.
Scattering still ends before assembling begins.
