# The shuffle on many nodes

**The problem.** In release 0.4.0, 16 to 20 s of a 58 s job on 64 machines passed before the first tile, and 36 s did on
512 nodes. Parsing had ended at 2.9 s, so the rest was spent moving rows. With two or three epochs, that is most of a job.

Counting showed four causes:

- At most 128 nodes counted terms or assembled example blocks, however many there were.
- Every reader called every writer, and kept few idle connections. 112 nodes made 80,847 TLS connections in one ingest.
- The leader sent the whole list of an exchange's sources with every step, so its messages grew with the square of the nodes.
- Every temporary object went to disk. On 8 nodes, 5 million listings wrote 2,650 MB and sent 1,272 MB.

**The roofline.** A row must reach two machines that are chosen by its hash, so at least 2 bytes are sent for each byte
stored. The terms' counts, their ranks, the catalogue and the schedule come on top.

## How it was measured

The nodes are processes on one 32-core machine, in a network namespace of their own so that bytes and connections can
be counted. **The machine was busy with other work, and the builds were not timed alternately.** So the counts can be
trusted, user time roughly, and wall time hardly. System time was mostly the clearing of fresh pages, which cost up to
3.5 s a GB there.

## Direct reads, or a grid

5 million listings, stored in 356 MB, on 112 nodes of 160 MiB. The counts run from submission to the end of ingest.

| | Runs | Connections | Bytes sent for each one stored | User seconds | Seconds to the first tile |
|---|---|---|---|---|---|
| 0.4.0 | 1 | 80,847 | 5.4 | 102.5 | 10.5 |
| Direct reads, with one idle connection for each MiB of memory | 2 | 13,750 | 4.6 | 36 to 38 | 5.0 and 6.4 |
| A grid | 3 | about 6,300 | 7.1 to 7.3 | 23 | 3.5 to 3.7 |

The last two rows also have the faster parser that was written at the same time. With the old parser, and a development
build, the grid took 30.3 user seconds and 3.9 s.

In the grid, a `Regroup` step joins one band of sections from one group of writers, and a reader then calls one node for
each group. By arithmetic, a node among 1,000 calls 64 others. But **the grid sends every byte twice**, so it loses where
links bind. Both paths are kept, and the leader chooses for each exchange. It takes the grid with more than 64 peers
if a pair would exchange less than 512 KiB, and always with more than 256. So 128 large nodes with billions of rows read
directly, and 1,000 small ones use the grid. The 512 KiB is an estimate of what a connection costs, and was not tuned.

Writers could have pushed their rows to the readers. Reading was kept, because a source that is lost is then simply made
again, and a reader never receives more than it has reserved memory for.

## Homes

Each node assembles one run of consecutive example blocks, and the next node on the ring gets their second copies. A
slice is such a run too, so loading reads almost nothing over the network. 25 million listings on 8 nodes of 3 GiB sent
4,630 MB for 1,745 MB stored, which is **2.65** against the roofline's 2.

Small clusters gain little, since 0.4.0 already stored most blocks where they were used. With 5 million listings on 8 nodes
and links of 300 Mbit/s, it took 8.7 s and 1,105 MB, and the new design 8.1 s and 1,117 MB, in one run each.

## One slow link

Every node reads from every other, so one slow link slows all alike, and their own rates cannot show whose it is. So each
step reports which peer it is waiting for. When enough agree, that node's share is made again elsewhere. In the simulator,
an ingest that would need over 20 s through the slow link ends in about 4 s.

The test for this found an older bug. If the link was slow enough for reads to time out, the steps failed and were retried
from the same node for ever. Failed reads now count as waiting.

## Smaller changes

| Change | What it gave by itself |
|---|---|
| A node is sent each list of sources once, and after that only what has changed | Not timed |
| Temporary objects stay in spare memory, and are spilled when a task wants it | **No processor time was saved** where the disk was a file system in memory: 22 to 25 user seconds without it. It is kept because it spares real disks those writes, but that was not timed |
| Chunks of up to 128 MiB, where they had 32, so that a term is sent fewer times | Not timed |
| The ranks of a shard's terms are packed | 3 bytes an entry, where they took 12 |
| An object of 1 MiB or more spreads to two nodes at a time from each holder | Not timed |
| A warm start matches its features in up to five passes | By arithmetic, about 8 bytes a feature, where it needed 24 |

## What is left

- The terms' counts and the numbers of copies are sent for each chunk, and are not combined on each node first. With small
  nodes they are much of the gap between 4.6 and 2.
- Counting waits for all parsing, and assembling for all scattering.
- Numbering the classes, ordering them and making the schedule still need memory for every class on one node, so nodes of
  384 MiB still refuse a million classes.
