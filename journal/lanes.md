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

## On 64 machines

These are single runs on the same machines. The later build has every change of this entry but the next section's, and others to ingest and to writing. Both gave 0fb46b90ca4a.

| | Epochs, s | In all | Computing | All processor time | GB sent by a machine |
|---|---|---|---|---|---|
| Before | 14.6, 15.5, 13.0 | 43.1 | 15.3 | 25.1 | 3.37 |
| After | 10.7, 10.6, 9.2 | 30.5 | 12.3 | 17.5 | 1.17 |
| After, with one node of four threads on each machine | 7.4, 6.2, 5.3 | 18.7 | 8.8 | 12.1 | 1.20 |

## The lanes made sound links look slow

In a run that lost a third of its machines, 55 nodes were dropped at once because "every lap has been waiting" for them, and that epoch took 23 s. We first suspected that they were still loading.
But the median one sent 97% of its batches within its machine and received none from there, and the median other node received 97% so. A link's speed is that of its faster direction, and
hand-offs within a machine counted. So the first node of every machine looked like a straggler, and two of those were often neighbours after the new cut.

A hand-off now says whether it is local, and then neither end times it. `a_hand_off_within_a_machine_is_no_measure_of_its_link` tests that.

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

## What stands in the way

**The slowest pair of machines sets the pace.** In the second epoch above, the median node ran stages for about 5 s and the busiest for 8. Machines differ threefold, since their hosts withhold up to half of their time.
A throwaway model drove the real router with the first run's laps and the speeds of its machines. Its cells are the seconds of the laps of two epochs, as means of four orders of the machines.

| In the model | Second epoch | Third |
|---|---|---|
| The hash ring's order. The real laps took 14.6 and 12.0 | 17.8 | 13.4 |
| **Two lanes** | 12.7 | 10.5 |
| With equal machines | 6.9 | 7.0 |
| With the machines of one lane shifted by half against the other's | 13.0 | 11.0 |
| With the best of 16 other settings of the router's prices | 12.2 | 10.0 |
| Three copies in two lanes | 12.1 | 9.9 |
| Three copies in three lanes | 9.4 | 8.1 |

- The router is near what two copies allow, so we left it. A third copy would take 850 MiB of a node's 1 GiB, which leaves none for class blocks.
- **Four processes on a machine cost four hops.** One node with the same cores takes 0.61 of the time. Only shared memory between the nodes would remove that.
- From the last stage to the end of the merges takes 0.6 to 0.8 s. In the first epoch, under three fifths of the threads work for the first 4 s, while the last nodes load.
- **On 1,024 nodes of those machines the epochs took 100 s.** The first cut had only 732 nodes, and the data was cut again after both epochs, at about 10 s of loading each time.
  The planner takes each thread for a core of its own, where four shared one. That run still had the false stragglers.
