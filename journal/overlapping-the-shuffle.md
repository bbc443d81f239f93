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

These are `whole:250e6` on the same 16 machines of 8 cores, one run each, with equal fingerprints. The first build was incremental, which costs it a few percent.

| Seconds | Parse | Count | Number and scatter | Assemble | Until the first tile | Whole job |
|---|---|---|---|---|---|---|
| Release 0.11.0 | 42.1 | 8.4 | 11.7 | 53.6 | 120.4 | 209.3 |
| Changes 1 to 3 | 39.5 | 7.9 | 7.8 | 41.9 | 101.9 | 185.8 |

That run showed the rest. Its homes had fetched 44% of the runs when scattering ended, and assembling then kept 7.5 cores busy for 22 s. After that memory ran out, so blocks went through
the page cache to the disk and were read back, and some machines waited for their disks for 15 s. Most machines had parsed their own files after 21 to 29 s, and the one with half of its cores stolen after 39.5.
It had begun to ship at 20 s, and had sent six pieces.

## What failed, and wrong guesses

- **Reuse did not remove the first touch.** Parsing still spent 37 of 182 core-seconds on clearing pages, because its 14 GB are all alive at its end. Only a smaller chunk would save that.
  A parsed row of `whole` takes 600 bytes, of which 256 are its vector, which cannot be rounded until the basis is known.
- **An index of over 16 MiB bypassed the reuse,** because it was asked for as zeros, and large zeroed buffers get new pages. The profile showed it: Linux took three cores while resident memory did not grow.
- **Prefetching one batch's runs while the last batch is written** was meant to hide the term table's misses ("Prefetch one batch's runs while the last batch is written").
  Assembling took 2,833 and 2,387 ns a row with it, and 2,450 and 2,160 without it and change 6, side by side. The wait moved from the prefetch to the load, so it is probably the page walk, which is paid twice.
- Change 1 alone moved local processor time by less than the noise of the host's first touches.

## What binds now

The profile is flat. For a row of `whole` on one busy machine, in µs: parsing 6.3, counting 1.1, scattering 2.0, and on each of two holders 2.4 to assemble and 1.7 to index.
About a third of parsing and of assembling is waiting for random lines of tables of 32 to 128 MiB. No other line has over a twentieth of its step.

A coded row is 208 bytes, of which 70 are its vector. It crosses the network twice, which is what two copies need. The index takes 650 to 700 bytes a row, so a machine's two shares
do not quite fit beside its runs, and the last tenth is still indexed from the disk.

Not built, and judged by arithmetic:

| Plan | Why not |
|---|---|
| Send the built block to the second holder, so that a row is expanded once | It saves 38 core-seconds a machine, and 3 GB more on the link cost about 34 |
| Touch pages in advance while a machine waits for the last parser | At most 3 s, and it is wasted whenever the job needs less |
| Leave the second copy of the ranks to repair | About 2 s, for a window in which a lost node costs a second parse of everything |
