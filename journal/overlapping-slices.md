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

## Two older observations

**No commit for 9.3 s in a partition into halves.** In the simulator, with 16 nodes, the half that has etcd commits again after 17 to 18 s on ten seeds.
A new leader waits for the missing nodes until 6.5 s. By then it is clear that some class blocks and normalizers have every copy in the other half. It rebuilds the
class blocks after 3 s more, and the normalizers after 9 s. So a partition of 10 s ends first. The data is truly out of reach, and the delays are deliberate.

**A fifth of all queries failed during an outage.** With an eighth of 8 or 24 nodes cut off for 8 s, none of about 2,100 queries failed in the simulator, and the slowest
took 1.0 s. A query still fails if every copy of a class block is cut off. `stories/outages.rs` has a test for each observation.
