# Slices that overlap

## The problem

Up to 7c7bb4c a node held one slice, and all of a slice's holders held the same one. A slice that lost one of three holders set the pace of the
whole job until the data was cut again, and a new cut stopped the job while the nodes loaded. Traces of the timing model (`TRACE=1`, see
[fault-costs.md](fault-costs.md)) showed that most of a bad day's loss came between its faults. Epochs of 0.84 s took 1.05 s at best, 1.4 s while the
planner moved nodes to and fro, and 2.5 s while two holders of one slice were away.

A new cut was also unsafe. Every holder of an example block let go of it at the same moment. If a partition then cut off its two disks, the job stopped.

## The design

It landed in 4307214. Each node holds a run of up to three slices, and each run begins one slice after the one before. This is chained declustering
(Hsiao and DeWitt, 1990). A lap has as many stages as before, because a stage covers its node's whole run. But a stage may also end early, so that
the next one falls to another node.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides where a stage ends? | The leader finds each group's cheapest route again after every stage. A node's price is exponential in the work that all routes ask of it | Routes fixed at the start of the epoch cannot follow a fault. That was not built |
| How far does a route look ahead? | 32 slices | To the end of the lap. With 732 slices the leader then needed 36 s of processor time an epoch. It now needs 7 s with 366 |
| How are heavy laps kept off slow nodes? | A lap's own delay is priced by the fourth power of the share of the remaining time that it would need there | The square of its share on a usual thread. One slow machine of 8 then cost 1.28 times the calm time |
| Is the data still cut again? | Yes, if it saves 4%. The new runs are turned round the ring to where least must be loaded | Never. Routing alone left `small` at 1.12 times its calm time after one node was lost, against 1.08 |
| Who may move in a new cut? | A node that drops only example blocks that another node keeps | Only a node whose whole run another has. The cut then took several epochs, and stopped half way |
| Do runs always overlap? | Unless other runs are predicted to be 5% faster | Always. Overlap needs more slices and so more groups, which costs too much where the leader is the limit |

Twice the holders' windows are now in flight, in place of 1.5 times. That took calm `small` from 39.3 s to 37.8 s at 2.2 times.
Nodes take their runs in the order of the hash ring. So a node's run is mostly on its own disk, and nodes with consecutive names do not share slices.
The price of the first is that, with two copies in memory, the two nodes that have a slice are often the two that store it.

We had expected routing to make new cuts needless. It does not: the neighbours of a lost node run more and shorter stages, so the extra load fades
over about three runs and does not spread evenly.

## In the model

Seconds from the stored data to the last commit, for the commit before 4307214 and then for 4307214. Both use the same model, in which a stage costs 5 ns for each
byte. Runs with faults are the mean of three choices of victims, but for `full`.

| | `small`, 40 epochs, 24 nodes | `many`, 24 nodes | `text`, 5 × 8 cores | `text`, 8 × 8 cores | `text`, 52 nodes | `full`, 64 × 8 cores |
|---|---|---|---|---|---|---|
| Calm | 35.7 → 33.8 | 28.4 → 26.9 | 76.2 → 74.7 | 53.5 → 52.7 | 68.2 → 66.7 | 69.7 → 68.0 |
| Slow node | 38.6 → 36.3 | 31.6 → 29.2 | 90.8 → 86.9 | 57.0 → 53.6 | 68.8 → 68.2 | 73.5 → 74.0 |
| One killed for good | 40.7 → 36.5 | 33.1 → 29.6 | 95.3 → 90.5 | 58.6 → 55.2 | 70.1 → 69.3 | 79.7 → 73.3 |
| One slow, and one destroyed in epoch 1 | 40.4 → 38.8 | 32.7 → 33.2 | 126.6 → 121.5 | 65.6 → 61.6 | 72.1 → 71.0 | 77.6 → 77.5 |
| Two kills an epoch | 80.4 → 70.9 | 54.8 → 51.4 | 111.4 → 107.2 | 74.9 → 66.9 | 88.3 → 84.1 | 128.0 → 113.6 |
| Bad day | 55.9 → 50.1 | 53.1 → 48.4 | 131.9 → 124.8 | 75.7 → 68.1 | 85.9 → 76.9 | 101.2 → 99.4 |

The calm gain comes mostly from having more groups in flight. With that change alone, runs that do not overlap were within 3% of those that do, either way.
`text` on 8 machines is near the limit that its longest lap sets, which hides part of what a fault costs there.

## On processes

These compare 7c7bb4c (old) with 705eade and one later commit (new), in turns, on `small` with 24 one-thread nodes on a virtual machine of 32 cores. Every run had
`train`'s fingerprint. The two builds also differ in ingest, the recipe and the cost of a stage. **The machine was noisy:** calm epochs of one run took from 1.0 to 2.1 s.

| Scenario | Old, seconds | New, seconds | Times the calm median, old → new | Target |
|---|---|---|---|---|
| Calm, 6 epochs | 10.8, 12.1, 10.6 | 9.4, 10.3, 9.3 | | |
| One slow node | 13.9, 13.3, 13.1 | 12.6, 11.3, 11.5 | 1.23 → 1.22 | 1.15, **missed** |
| Two kills an epoch | 17.9, 19.2, 19.4 | 14.0, 15.9, 16.3 | 1.78 → 1.69 | 1.5, **missed** |
| Calm, 40 epochs | 53.3 | 50.6, 53.3, 43.8 | | |
| Bad day, 40 epochs | 72.9 | 65.4, 61.7, 68.0 | 1.37 → 1.29 | 1.3, **not shown** |

- The bad day's 1.29 rests on calm runs that noise had slowed. Against the fastest calm run it is 1.49. In the third bad day the partition cut off every holder
  of a slice, and one epoch took 9.6 s.
- The slow node got 0.14 to 0.24 of a core, and not the third that the target assumes. It delayed the first tile by about 1 s, which is half of its cost.
- With two kills an epoch, waiting fell from 0.93–1.20 s an epoch to 0.44–0.68 s. The busiest link's bytes rose from 58–63 MB to 74–93 MB.
- **Calm epochs are no faster,** at 1.0 to 1.2 s in both builds. The whole calm gain comes before the first tile. The tail rose from 0.10 to 0.17 s and waiting fell by as much.
  The busiest link carries 40 MB in place of 33. We have not separated the router's part in that from the new recipe's.

## The planner's choices

`cluster_sizes` in `tests/timing` runs two jobs on 2 to 200 machines of 8 cores, and on 24 to 1,000 of one core. It leaves out ingest. A job of 10 s on one machine
took from 6.3 s on two machines to 3.0 s on 64, and none was slower than one machine. Given the measured work, the planner's epoch was within 20% up to 64 threads.
Beyond that it was **34 to 46% too low.** For `text` the longest lap then sets the pace, and the planner guesses its cost from its rows until an epoch has been measured.

## What is left

- A silent node is noticed after 1.1 s, which is a whole epoch of `small`.
- A lost node's mass is counted again by running its laps from their start.
- A new cut waits for a gain of 4%, and on nodes with little memory it often cannot leave the slow nodes out.

## Two older observations

**No commit for 9.3 s in a partition into halves.** In the simulator, with 16 nodes, the half that has etcd commits again after 17 to 18 s on ten seeds.
A new leader waits for the missing nodes until 6.5 s. By then it is clear that some class blocks and normalizers have every copy in the other half. It rebuilds the
class blocks after 3 s more, and the normalizers after 9 s. So a partition of 10 s ends first. The data is truly out of reach, and the delays are deliberate.

**A fifth of all queries failed during an outage.** With an eighth of 8 or 24 nodes cut off for 8 s, none of about 2,100 queries failed in the simulator, and the slowest
took 1.0 s. A query still fails if every copy of a class block is cut off. `stories/outages.rs` has a test for each observation.
