# How much faster a cluster is than one machine, from raw text

This entry has two measurements. [The second](#the-second-measurement) is of the later program.

## The first measurement

Issue 21 asks for the time of `train` on one machine of 8 cores, divided by the time from submission to the last commit on
separate machines of the same kind. These runs use `benches/cluster`, `--ngrams 2` and ten epochs, in turns. The build had the changes of b183bac and 6565e6a,
but lacked a few unrelated fixes that come before them in the history. Every run had `train`'s fingerprint.

| Job | Machines | `train`, seconds | Cluster, seconds | Ratio of the medians | Target |
| --- | --- | --- | --- | --- | --- |
| `kernel` | 8 | 239.6, 206.0, 249.3 | 47.6, 53.1, 51.6 | 4.6 | 5 |
| 50 million listings | 8 | 232.5, 128.5, 189.8 | 53.7, 67.3, 58.8 | 3.2 | 5.5 |
| 2.5 million listings | 5 | 7.6, 7.6, 7.6 | 11.7, 10.3, 10.9 | 0.7 | 1.8 |

**All three targets are missed, and on the smallest job five machines are still slower than one.** The machines are virtual and uneven. The same
`train` took from 128 to 232 s on one of them, and we do not know why. We also ran the smallest job's `train` on all five machines at the same time. They took 8.7, 13.4, 11.1, 9.8 and 12.9 s.
The table's figure comes from the first machine, which was the fastest.

These are single runs on the same eight machines, and each had the right fingerprint too:

| Job | Seconds | Result |
| --- | --- | --- |
| 50 million listings, with one machine 3 times slow and one lost in the first epoch | 77.4 | 1.32 times the calm median. The target is 1.3 |
| `kernel` on 24 nodes of 1 GiB | 67.1 | The largest peak was 605 MiB |
| 2.5 million listings on 24 nodes of 256 MiB | 15.9 | The largest peak was 163 MiB |

`train --memory 256MiB` refuses the last job, after a peak of 115 MiB, because one machine holds the names of all the features that are kept.

## Where the time goes

For 50 million listings, about 15 s pass before the first tile. The epochs have 31 s of arithmetic, and 12 s of waiting, tail and commit.

- **Ingest is bound by the network and the disks.** A machine received 250 to 500 MB/s in a test with plain sockets, and wrote 240 to 375 MB/s with an fsync.
  Each row is sent to the node that assembles its example block, then to a second disk, and then to each of its slice's two holders. Before the change
  below, those steps took 12 of the first 19 s.
- **Each stage opens and closes its class blocks.** That was a tenth of all processor time with four slices, and a lap then has five stages where `train` has one.
- **Between two epochs the threads wait about 0.7 s:** 0.4 s for the merge, and 0.3 s to open the next epoch.
- **For 2.5 million listings, creating files takes as long as the arithmetic.** See [small-objects.md](small-objects.md).

## What we tried

**Rounding values to four places** (b183bac, kept). Example blocks could already store short decimals in two bytes, so rounding tf-idf takes a quarter off a row. For 50 million
listings the time from the end of scattering to the first tile was 12.1 s in one run before, and 9.0, 9.3, 7.9, 10.2 and 6.2 s after.

Top-1 on `kernel` then fell from 46.00, 46.02 and 45.91 to 45.74, 45.75 and 45.76 on three seeds, and we thought that rounding was to blame. But the order of the
classes is made from a sample of the same values, and does not depend on the seed. With rounded rows and the old order, top-1 was 46.13. So a slightly different order moves
top-1 on `kernel` by about 0.2 either way, and trying several seeds does not reveal that variation, because they all share one order. On twelve smaller real sets rounding moved top-1 by -0.10 to +0.11, and by -0.03 on average.

**Fewer slices** (`--rings`). With two slices in place of the planner's four, `kernel` took 47.6 s, and with one 51.6 s. Loading and merging
take back what the stages save, so we left the planner alone.

## The second measurement

These runs are of b10d68b. Since the first measurement, rows became smaller and are stored where they are used ([first-tile.md](first-tile.md)), small objects share files
([small-objects.md](small-objects.md)), stages and tiles became cheaper ([stage-cost.md](stage-cost.md)), slices overlap ([overlapping-slices.md](overlapping-slices.md)),
and nodes reuse memory ([memory-reuse.md](memory-reuse.md)). Each turn had its own seed, so no run found its slices in memory. Every run had `train`'s fingerprint.

| Job | Machines | `train`, seconds | Cluster, seconds | Ratio of the medians | Target |
| --- | --- | --- | --- | --- | --- |
| `kernel` | 8 | 112.8, 108.6, 103.4 | 26.8, 26.2, 28.5 | 4.1 | 5 |
| 50 million listings | 8 | 85.9, 82.2, 86.9 | 25.2, 29.0, 26.6 | 3.2 | 5.5 |
| 2.5 million listings | 5 | 5.6, 7.1, 6.9 | 6.1, 5.1, 5.2 | 1.3 | 1.8 |
| 2.5 million listings | 3 | the same runs | 5.0, 6.0, 5.6 | 1.2 | |

**Every cluster time has about halved, and all three targets are still missed,** because `train` gained as much on the two larger jobs. These are other machines than in the
first measurement, and they were faster: on one set of machines, 7c7bb4c took 60.5 s for 50 million listings and 53.3 s for `kernel`, and on another a build close to this one took 33 to 35 s and 34 s.
The smallest job was slower than `train` in one turn of three. Top-1 on `kernel` was 46.01, 46.08 and 45.81.

With one machine 3 times slow and one lost in the first epoch, 50 million listings took 38.1 s in one run, which is **1.43 times the calm median.** The target is 1.3.
The faults add less time than before, 11.5 s against 18.6, but the calm run is shorter. The first tile came 3 s later, because the slow machine must parse its own text.
And the two faults take away 1.67 of 8 machines, which alone makes the arithmetic 1.26 times as long.

### Why the ratios stay low

For 50 million listings, a perfect eighth of `train`'s time would be 10.7 s. The cluster's 26.6 s are about these:

| Part | Seconds | An eighth of `train`'s |
| --- | --- | --- |
| Parsing, counting and scattering | 3.5 | 2.6, for all of ingest |
| Assembling example blocks, which the links bound | 3 | |
| Indexing slices, each on two machines | 1.5 | Part of the first epoch |
| Arithmetic in ten epochs | 12 | 8 |
| Waiting, tails and merges in ten epochs | 6.5 | |

One machine moves no row and merges nothing, so about 11 s of this have no counterpart in `train`. The target of 5.5 allows 15.6 s in all. On links of 300 MB/s it is out of reach for this
design, and every gain in the tiles moves it further off. We have worked on the cluster's own time, and not on the ratio.

For the smallest job the planner holds each slice on fewer machines than it should. With all the data on every machine the job took 3.9, 4.9, 6.0 and 4.9 s, in turns with 4.5, 6.6, 5.7 and 5.3 s
for the planner's choice. It assumes links of 620 MB/s until it has measured them, and its estimate of the arithmetic dates from before the tiles became faster.
