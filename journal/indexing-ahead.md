# Indexing during the shuffle

**The problem.** Assembling is bound by the links and leaves the cores idle, and only after it did the nodes index their
slices. For 25 million listings on 8 nodes of one thread, that took about 18 user seconds in all.

Indexing needs the schedule, which needs only the catalogue and the order of the classes. So a large job now makes its
schedule early, and each node indexes the blocks that arrive on its disk ([shuffle.md](shuffle.md)). If the job then
trains on other nodes, only some time has been wasted.

Two things kept the schedule from being early:

- **The first version gained nothing.** The schedule's step queued behind those that assemble, and started only 1.5 s before
  they ended. It now starts at once.
- On 112 nodes of 160 MiB, ordering the classes on one node ended about 0.9 s after assembling. Several nodes now repeat
  the first splits and order one branch each, so the bits are the same. Each of them still needs every class's profile in
  memory.

**The gain is partial.** In one run of those 25 million listings, with a development build on a busy machine and links of
600 Mbit/s, 11.9 user seconds and 2.4 s remained between the end of ingest and the first tile. What they are spent on has
not been profiled, and the branches have not been timed. That run sent 4,842 MB during ingest, which is 2.8 for each byte
stored, and 176 MB after it.
