# Streaming the data in

## The problem

A streamed job's files are saved on two machines, and stay until the example blocks are saved: an accepted
job must survive the loss of any one disk. At first (3968603) they went as they were. The capacity fault test
then submitted a job with 2% more disk than `plan` asks for, and it was refused while sending. There were
two causes:

- Text is about twice the size of the example blocks, and admission did not count it. At the peak that job
  needs 2 × 70 MB of text, 39 MB of runs and 2 × 39 MB of example blocks, on 240 MB of disk.
- A refused job's pieces were pinned again for ten minutes whenever their node restarted.

## Options

| | |
|---|---|
| Count the text, and leave it at that | Honest, but for many jobs the text would decide how much disk a cluster needs |
| Drop a piece once it is parsed | Its rows would then be on one disk. Not built |
| **Count it, and compress it** (e365dba) | Below |

`zstd -b` on 100 MB of `synth` text, one core of a busy machine:

| Level | Ratio | Compress | Decompress |
|---|---|---|---|
| 1 | 2.72 | 134 MB/s | 543 MB/s |
| 2 | 2.55 | 168 MB/s | 818 MB/s |
| 3 | 2.62 | 55 MB/s | 329 MB/s |

Seconds from `submit` to admission for 488 MB of text, links of 625 Mbit/s, alternating runs. The machine
was very busy (load 92 to 117 on 32 cores), which counts against compression.

| | Plain | Compressed | Ratio of medians |
|---|---|---|---|
| 2 nodes, so that each link carries every piece | 8.9, 9.1, 8.9 | 5.4, 7.3, 6.3 | 0.70 |
| 8 nodes, and no cap on the client's link | 4.9, 4.7, 8.1 | 6.5, 4.4, 7.2 | 1.31, within the noise |
| The client's processor time | 2.4 to 2.7 s | 5.1 to 6.1 s | 2.2 |

So it wins where a link is the limit, which is the case for a real client that sends both copies, and may
lose a little on loopback. It stays on, because it also takes 63% off the disk that uploads need. Pieces
over 16 MB, which occur only beyond about 40 GB of text, are read twice instead of held, and go uncompressed.

A submission that fails now says so, and its pieces go at once. A client that just vanishes holds them for
a minute.

## Exact rules of release 0.11.0

- An upload needs a few hundred MB of memory and a steady link of a few hundred kbit/s. The list of its files may take 1 MiB,
  which is about 3,500 with short names.
