# Training in stages

## The problem

Up to 655cc66, the last commit with rings, braids, batches and timing trials, the ring was the unit of
failure. On 52 machines a few ordinary troubles made a job take 2.9 times as long. One slow link or one
lost node fenced a whole braid and threw its epoch away. A brief outage began a rebuild of every class
block, and a partition stopped training although the data was in memory.

The new learner made this worse. An epoch now takes a tenth of the time, and laps differ a hundredfold in
cost. Timing trials, a dense array of mass for each batch and a transaction for each batch no longer paid.

## The design

A slice has several holders, and the leader gives out one stage at a time.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes it. These were the choices.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is a stage's mass counted once? | The order says whether to count it, and the holder adds it tile by tile. The merge checks a count for every tile. | Keeping each stage's mass until the leader accepts it. That allows backup copies of late stages, but the list is dense in the worst case, and the epoch would still need the late node's accumulator. |
| How much memory does a stage get? | The size that its group is expected to have. An output that is larger is dropped, and the stage is run again. | The hard bound. On `many` it is 7 MB for a block whose real size is 80 KB, so no two laps could have shared a task. |
| Where do the parts of a split lap wait? | On their holder's disk, without an fsync. | In memory, where up to 64 of them would have been part of the argument about deadlock. |
| What is in etcd during an epoch? | Nothing. A new leader starts the epoch again. | Accepted batches, which saved at most one short epoch. |
| Where is the layout? | In the schedule's object. A new leader has a node read it. | In a record, which would pass etcd's limit at about 12,000 class blocks. |
| How is a job admitted before its classes are ordered? | By `Layout::worst_case`, which no order can exceed. | By an estimate, and again later. A job could then be refused after it had been admitted. |

Neither overlapping the commit with the next epoch nor packing blocks into fewer files was built. On `many` the
commit takes 0.04 s of a 3.2 s epoch, and moving the nodes' folders to memory changed 39.1 s to 37.4 s.

## Measurements

At 94ea590, on an idle machine of 32 cores: 24 one-thread nodes of 256 MiB with links of 625 Mbit/s. One run each,
and every fingerprint is that of `rotamax train`. The learner was still being tuned.

| Run | Slices × holders | Seconds | An epoch | `train`'s epoch on 24 threads |
|---|---|---|---|---|
| `small` | 8 × 3 | 9.7 | 0.7 | 0.4 |
| `many` | 12 × 2 | 39.1 and 37.9 | 3.3 | 1.7 |
| `many --rings 1` | 24 × 1 | 48.9 | 4.4 | |
| `many`, links not capped | 12 × 2 | 34.4 | 3.0 | |

| `many`, against 37.9 s | Seconds | |
|---|---|---|
| One node three times slower | 43.9 | 1.16×. Half of the loss is in ingest |
| One link three times slower | 43.2 | 1.14× |
| A worker killed | 41.7 | An epoch and 0.3 s |
| The leader killed | 44.1 | An epoch and 2.7 s |
| Two kills in every epoch | 64.6 | 1.70×, which misses the target of 1.5× |

Under constant kills, a slice with two holders must do half of its work so far again, with one holder until the
other has restarted and loaded. Three holders would help, and do not fit: 50 MB of each node is set aside for
combining a split lap.

The cost of a hop is the processor's, not the link's. Opening and closing class blocks took 18% of all processor time on
`many`, against 40% in tiles. The two placements of `many` give 10 ns for each byte and stage, and with
`small` they give the other constants in `plan/cost.rs`. The first guesses were wrong by a factor of 2.5 for this cost and
4.5 for screening, so `plan` first said 1.3 s for an epoch of 3.3 s.

At 169a78d, with the final learner and the changes below, on an idle machine of the same kind:

| Run | Seconds | |
|---|---|---|
| `small` | 9.0 and 9.2 | Epochs of 1.0 s. `plan` said 0.8 |
| `many` | 40.3 | Epochs of 3.5 s. `plan` said 3.5 |
| `many`, two kills in every epoch | 67.9 | 1.68×, which misses 1.5× |
| Six jobs of 300,000 rows at once, on 60 nodes that share 32 cores | 5.8 | 1.58× one job's 3.7 s, which misses 1.5× |
| `small` for 40 epochs, `bad-day` | 69.9 | 1.67× the calm 41.8 s, and 1.50× without the 7 s in which class blocks were out of reach. The target is 1.3× |

`plan`'s constants were fitted to earlier runs of these same two workloads, so their agreement is no independent test.

Most of the bad day's loss is not in its faults, but in every epoch after them: 1.25 s against 0.95. The calm cluster
only just holds 8 slices with 3 holders each. With one node lost and two slow it has 2 holders each, and every holder then
opens and closes half of the model, not a third. The planner also cut the data again four times, and left up to seven nodes idle,
because it gives every slice the same number of holders. A cheaper encoding for blocks in mid-lap would help most.

## The whole retrain, before and after

These runs compare 655cc66 (old) with 7133625 (new) on one idle machine of 32 cores. They use the `calm` scenario of
the new `benches/retrain`: 24 one-thread nodes of 256 MiB, with links of 625 Mbit/s. The two builds took turns on the same files.
Each time is from submission to the last commit. Every finished run has the fingerprint of its own build's `rotamax train`.

| Workload | Build | Seconds in each run | Median | Highest memory of any node |
|---|---|---|---|---|
| `small` | Old | 51.65, 47.96, 53.12 | 51.65 | 222 MiB |
| `small` | New | 8.95, 8.65, 9.05 | 8.95 | 155 MiB |
| `small` | New, with `--exact` | 59.48, 52.28, 56.16 | 56.16 | 184 MiB |
| `many` | Old | One run, stopped in the fourth of 10 epochs | | |
| `many` | New | 37.53, 37.38, 37.32 | 37.38 | 167 MiB |

On `small`, the new default is 5.8 times as fast as the old build. The old build always scores every class, as `--exact` does now.
With `--exact`, the new build's median is 9% slower than the old one's, although the two ranges overlap.

The old run of `many` was stopped for lack of time, and its fingerprint was not checked. It took 7.2 s to reach the first tile, and its
three epochs took 129.0, 128.3 and 133.8 s. Ten such epochs would make about 1,310 s, or 35 times the new build's time.
That is an extrapolation, not a measurement. The new build's epochs took 2.6 to 4.0 s.

The benchmark does not print the sizes of the data and the weights. These are estimates from `rotamax plan`, to set beside a node's 256 MiB.

| Workload | Data, old | Data, new | Weights, old, if dense | Stored weights, new |
|---|---|---|---|---|
| `small` | 977 MiB | 984 MiB | 1.5 GiB | About 38 MiB, or 435 MiB with `--exact` |
| `many` | 1.3 GiB | 1.1 GiB | 29.9 GiB | About 191 MiB |

So both data sets are larger than a node's memory, but the new default's stored weights are not.

## What the first faults showed

- **One holder is a bad bargain.** On 8 machines with an eighth of `full`, the planner left out a slow machine by
  cutting 7 slices with one holder each. When a machine was then destroyed, every other waited while the slow one loaded
  its slice, and that epoch took 33 s against 11. The planner now charges 30% for a single holder. It also tries moving only the
  ends of the slices, which loads little.
- **The failure timeout is longer than an epoch.** A transfer that began just before a silent peer was declared
  down waited a further 3 s. The leader now warns the others after three missed heartbeats, and fences that
  holder if its slice has another. On a busy machine, pausing 3 of 24 nodes for 5 s then made one epoch of `small` take 2.8 s
  against 2.1.
- **A task was given input that only late nodes had.** It waited 3 s for each of them, which put off a rebuild by about 3 s.
  Such a task is no longer started.
- **A new cut threw away the only copy of some data that was in reach,** in a simulated partition. Slices now stay as they
  are held until every example block is on a disk again.
- **Several transfers fail together.** They were counted as repeated failures of one link, and a healthy node could
  be suspected. Failures within one heartbeat now count once.
- **A rebuild made two copies of old epochs** until the disks filled, and then started again with one. It now always makes one.
- **Rejoining was slow** in part because a node that was cut off tried to report that to etcd, which it could not reach either.
  It no longer does. After a partition of 8 s, all three nodes that had been cut off held their slices again within a second.

## What is left

- Both copies of a class block are on neighbours in the hash ring. When three such nodes were cut off for 8 s, 10 of 250 blocks
  were out of reach, and the epoch waited. Rebuilding them means running their laps again from epoch 1.
- Memory limits how far the slices' ends can move, so on a tight cluster a slice with a slow holder sets the pace.
