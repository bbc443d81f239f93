# Laps that stay on their machines

## The problem

`listings` ran by `run` on 256 one-thread nodes, four to a machine, with two copies of the data. Its three epochs took 43 s, of which the cores computed for 15.
The nodes' logs showed that **no hand-off stayed on its machine.** Each machine sent 3.4 GB, and that cost its cores another 10 s.

The hash ring has four machines take turns, so that a lap stays on its machine where there are four copies. With two copies a lap meets every second node, which was always on another machine.

## The choice

The homes of ingest and the runs of training now lie in two lanes (`planner/src/lanes.rs`). A lap then takes one link for each machine of its lane, with any even number of copies.

| Option | Why not |
|---|---|
| Two machines in turn on the hash ring | The leader and any spared node are no homes. Each gap would make two nodes of one machine neighbours, and both would hold the same slice |
| As many lanes as copies | Ingest stores the data before the copies are chosen, and another order would have every node fetch its whole run. With four copies, two lanes take twice the links that four would |

A node whose successor is on its own machine no longer gives its snapshots [Huffman codes](snapshots.md). Its hand-offs are slow only when the processor is busy, and in one machine's profile the codes had 197 samples, where the tiles had 700.

## The cut of 194 nodes

An earlier run of that job had trained on 194 of its 255 homes. That is one of the sizes that the planner tries, and more nodes must pay a price in time. It did not know that each home had already indexed two shares,
and every bound moved. The planner now always compares its choice with leaving each home what it has.

## Cheaper epochs on each node

The samples are of 20 million listings on 13 local nodes of 1 GiB, in one run of each build on a busy machine. The tiles had 10,059 and 10,077 of them, so the runs compare well.

| Change | Samples before, and after |
|---|---|
| **Each epoch's accumulator takes the last one's memory.** It had been 60 MB of new pages, and a tile's first read of a sum cost a second fault when it wrote | In Linux, in the whole job: 11,294 and 8,140 |
| **A restored row is written in its place, and the peaks of eight rows are found together.** Its streams are prefetched, and a bucket's entries are shifted, so that no address depends on a read | 1,586 and 1,152 |
| **A row is prefetched 64 rows before it is saved,** and not 16 | 861 and 746 |

Restoring now has no step that takes over a third of its time. We did not build a plainer form for hops within a machine: it would have 23 bytes a row in place of 9, and those cost more than it saves.
