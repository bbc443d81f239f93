# Keeping cores, links and memory busy together

**The problem.** With `whole` on 128 machines, ingest took 136 s, of which the median machine computed for 40. Linux and the tunnels took 30 more. The links idled during scattering,
half of the indexing was left until after the last block, and parsing ended 14 s after the median machine's.

**The roofline.** A machine has 15.6 million rows. Its processor time, spread evenly over 8 cores, was 64 s on 16 machines and 70 s on 128. Its 11 GB need 31 to 42 s of its link.
So the cores bind, and no overlap can bring ingest below 60 s unless there is also less work.

## What was changed

1. **Freed pages are split and joined, and stay in all the memory that no task has reserved.** Before, a node kept 500 MiB, in mappings of up to 16 MiB, and dropped them all when it had too many.
   A new page cost these virtual machines 2.6 ns a byte, where copying costs 0.2. Pages that go unused for ten seconds are given back.
2. **Homes fetch their sections of the runs during scattering,** by the mechanism that the term lists had. It is only a cache. A step copies what it finds, so nothing stays pinned,
   and a band is fetched in parts that are freed one by one. A node may run half as many scattering steps again, because each waits for its ranks about as long as it computes.
3. **Blocks are scattered, built and indexed on as many threads as there are cores.** Up to 26 such threads had competed with the two that serve the links.
4. **More of the index stays in memory.** Nine steps each reserved the one term table that they shared. Spare memory left a margin of 3.5 GB. And the stored bytes of early blocks, which
   are kept against a double failure, took the room of later indexes.
5. **A slow machine ships pieces before any other is idle.** The leader foresees each machine's end from its recent steps. One that will end a whole step after the median ships to the earliest.
6. **Small savings of cache misses:** a chunk counts its terms in bytes, rare features share their factors, and the index of negative values skips what has none.
7. **Reads from a peer whose link is too slow take turns,** and need only 16 KiB within a timeout. That ends the stall that [late-steps.md](late-steps.md) left.

## What each gained

These are `whole:250e6` on the same 16 machines of 8 cores, one run each, with equal fingerprints. The first build's profile shows less inlining, which may cost it a few percent.

| Seconds | Parse | Count | Number and scatter | Assemble | Until the first tile | Whole job |
|---|---|---|---|---|---|---|
| Release 0.11.0 | 42.1 | 8.4 | 11.7 | 53.6 | 120.4 | 209.3 |
| Changes 1 to 3 | 39.5 | 7.9 | 7.8 | 41.9 | 101.9 | 185.8 |

That run showed the rest. Its homes had fetched 44% of the runs when scattering ended, and assembling then kept 7.5 cores busy for 22 s. After that memory ran out, so blocks went through
the page cache to the disk and were read back, and some machines waited for their disks for 15 s. Most machines had parsed their own files after 21 to 29 s, and the one with half of its cores stolen after 39.5.
It had begun to ship at 20 s, and had sent six pieces.

With all the changes, one run on **16 other machines** took 31.4, 7.1, 11.3 and 42.4 s for those phases, and reached the first tile after **93.9 s.** That build also had example blocks of 60,000 rows.
The slowest parsers ended 5 s after the median and not 10, having shipped six to ten pieces. The median node loaded its slices in 3.6 s and not 7.3, so assembling now has more of the indexing in it.
But a machine still used 64 s of each core, so **the aim of 70 s was missed, and overlap can gain at most 30 s more.** Clearing pages took 37 core-seconds in parsing and 28 in assembling,
probably for the first touch of the 26 GB that a node ends with. Some disks were busy for 70 to 80% of the assembling, at 300 MB/s.

These are 2 billion rows on the same 128 machines, in this order. Release 0.11.0 had taken 136 s on others.

| Seconds | Parse | Count | Number and scatter | Assemble | Until the first tile | GB that a machine sent |
|---|---|---|---|---|---|---|
| All the changes | 35.1 | 11.8 | 22.7 | 43.9 | **115.2** | 11.3 |
| Release 0.9.0 | 41.3 | 39.2 | 22.6 | 76.4 | 184.2 | 20.6 |
| All the changes | 34.3 | 13.1 | 30.7 | 49.0 | **129.5** | 11.8 |

That is 0.63 and 0.70, against a target of 0.33. The cores' limit was 60 s both times. The median machine had scattered after 12 s, and in the second run one with half of its time stolen took 27,
while it also served its runs to all the others. Scattering is never repeated elsewhere. From then on a quarter to two fifths of the cores idled with work, and we did not find out for what they waited.

**The local targets were missed.** These have all the changes, in three turns on a machine with a load of 70 to 150, and `--terms plain`. Changes 4 to 6 were not timed one by one.

| | Release 0.9.0 | Release 0.11.0 | Now | Against 0.9.0 | Target |
|---|---|---|---|---|---|
| 4 million `whole` rows on 4 nodes of two threads: processor seconds until the first tile | 96.2, 94.1, 97.4 | 105.1, 108.9, 107.9 | 98.8, 92.9, 95.5 | 1.03, 0.99, 0.98 | 0.55 |
| The same: MB sent | 4,125, 4,134, 4,177 | 2,614, 2,756, 2,672 | 2,802, 2,359, 2,734 | 0.68, 0.57, 0.65 | 0.45 |
| The same: the largest node's peak, in MiB of 3,500 | 1,490, 1,502, 1,529 | 1,719, 1,788, 1,759 | 2,176, 2,138, 2,206 | | |
| Processor seconds of `train` with 4 million listings | 46.9, 47.1, 45.3 | 45.5, 45.8, 44.9 | 44.1, 44.9, 43.2 | 0.94, 0.95, 0.95 | 0.75 |

The gain is in the overlap, which nodes on one machine hardly show. A node's peak rises by the prefetched runs and by the gaps between reused ranges, but only into memory that nothing has reserved.

## What failed, and wrong guesses

- **Reuse did not remove the first touch.** Parsing still spent 37 of 182 core-seconds on clearing pages, because its 14 GB are all alive at its end. Only a smaller chunk would save that.
  A parsed row of `whole` takes 600 bytes, of which 256 are its vector, which cannot be rounded until the basis is known.
- **An index of over 16 MiB bypassed the reuse,** because it was asked for as zeros, and large zeroed buffers get new pages. The profile showed it: Linux took three cores while resident memory did not grow.
- **Prefetching one batch's runs while the last batch is written** was meant to hide the term table's misses ("Prefetch one batch's runs while the last batch is written").
  Assembling took 2,833 and 2,387 ns a row with it, and 2,450 and 2,160 without it and change 6, side by side. The wait moved from the prefetch to the load, so it is probably the page walk, which is paid twice.
- **An early shipment first had the deadline of a usual one.** In the simulator it missed that, which ended all of its machine's shipping. It now has until the machine would have parsed the piece.

## What binds now

The profile is flat. For a row of `whole` on one busy machine, in µs: parsing 6.3, counting 1.1, scattering 2.0, and on each of two holders 2.4 to assemble and 1.7 to index.
About a third of parsing and of assembling is waiting for random lines of tables of 32 to 128 MiB. No other line has over a twentieth of its step.

A coded row is 208 bytes, of which 70 are its vector. It crosses the network twice, which is what two copies need. The index takes 650 to 700 bytes a row, so a machine's two shares
do not quite fit beside its runs, and the last blocks are still indexed from the disk.

Not built, and judged by arithmetic:

| Plan | Why not |
|---|---|
| Send the built block to the second holder, so that a row is expanded once | It saves 38 core-seconds a machine, and 3 GB more on the link cost about 34 |
| Touch pages in advance while a machine waits for the last parser | At most 3 s, and it is wasted whenever the job needs less |
| Leave the second copy of the ranks to repair | About 2 s, for a window in which a lost node costs a second parse of everything |
