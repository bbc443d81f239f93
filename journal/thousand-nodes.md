# Preparing the full job for 1,000 small nodes

The job is 400 million listings from raw text, on 1,000 one-core nodes whose memory holds neither the data nor the weights. Such a
cluster is too costly to debug on, so this entry records how we looked for its problems on one machine. **Only the later sections have figures from
separate machines.** [leader-load.md](leader-load.md) has what real ones showed later.

## How large the job is

The weights take 55 MiB for 2.5 million listings and 250 MiB for 50 million. To go further we trained a twentieth of the classes, with a
twentieth of the rows and of `--max-features`. That gave 13.9 MB for the equivalent of 50 million rows and 28.4 MB for 400 million. So we expect about
510 MiB, and chose nodes of 448 MiB. A row has about 14.5 non-zeros, which makes 6,667 example blocks and 366 slices.

## Three ways to rehearse

- **The timing model** drives the real leader with modelled nodes, at full size. It now charges the leader for each message (d56cdae).
- **1,000 processes** ran a build whose constants were changed so that 2 million rows gave the full job's *counts*: 6,667 example blocks,
  600 shards, thousands of chunks and hundreds of slices. The bytes were a two-hundredth.
- **23 processes** had the full job's *bytes* on each node: 870,000 rows, 16 million features and a limit of 448 MiB. The largest peak was 292 MiB.

## What they found

**The leader ordered too many stages.** Each class block travelled alone, so 445 slices made 1.1 million stages an epoch, and a stage costs
the real leader about 50 µs. The groups of laps are now as many as the leader can order in the time that the threads need. A finished
stage is also released with its node's next task, which saves a write (8e8bac8). In the model an epoch fell from 56 s to 23, at which
point the time of one lap through all the slices binds. Later work on stages and slices brought that to 17 s.

| Tried in the model | An epoch, s | Messages in three epochs |
|---|---|---|
| As chosen | 23 | 2.5 million |
| Groups of at most an eighth of a buffer, as before, in place of a quarter | 25 | 3.0 million |
| Groups 1.5 times as large | 22 to 23 | 2.0 million |
| One group for each route | 24 | 2.0 million |

The last two gain too little to be worth another constant. Laps that start in different slices cannot share a group, so a larger gain
needs nodes that pass class blocks on without the leader.

**Over half of ingest's processor time was one elliptic curve.** Every step that counts or assembles calls every node, which by our count is two million
connections in all. With 250 processes, a profile showed that the TLS library's first choice of key exchange was P-384. Nodes now use X25519 (49e6a8b).

**One node with broken links could hold up ingest for minutes.** A step waited five failure timeouts for a source that it could not reach. It was
then given to an idle node, and those were the nodes that could not reach the source either. Now a read that times out fails its step at once,
unless the leader has also stopped hearing that node. The leader then has the node's objects copied elsewhere (d3e7408). In the simulator, three of 160 nodes were cut off
from half of the others. Over 8 seeds ingest took 68 to 288 s before, and 25 to 55 s after.

**The leader's node took steps of ingest** that could lease all its memory, although the leader's own state is not in that budget. We found
this by reading, and saw no crash. From 100 nodes up it now gets only the steps that no other node can run (e8b0080).

## 1,000 processes

They shared 14 cores with other work, so the times say little about real machines. Each job had two epochs and `train`'s fingerprint. A node was killed, or
paused for 8 s, about every 10 s. Each node's text was on its own disk alone.

| Build | Faults | First tile, s | Whole job, s | The leader's peak, MiB |
|---|---|---|---|---|
| 49e6a8b, with all the counts above and 582 slices | About 60 | 285 | 513 | 79 |
| 4307214, with only the example blocks and slices changed | None | 81 | 154 | 61 |
| The same | 18 | 98 | 203 | 83 |

In the first run the leader used 22 s of processor for ingest and 105 s for 1.9 million stages. An etcd member used at most 13 s and 91 MiB.

In the last run the planner cut the data again after the first epoch, and only half of the nodes moved, so that every example block stayed in some node's memory.
That left 705 slices, and the second epoch took 66 s where the first had taken 38. A job with over 128 slices now moves all its nodes at once.
A slice's laps also form about two groups, where the planner had assumed one. In the model, with nodes of 400 MiB and uneven speeds, the old assumption
ended on 732 slices and five epochs took 134 s. The new one ended on 367 slices and took 117 s. These two changes were tried only in the model.

## What we left

- A node reads the index of each source and then its sections, and on a large cluster that takes two connections. We estimate 10 s for
  the 128 nodes that read, in the whole of ingest.
- A slice's memory is reserved by a bound, and a full node used under two thirds of its limit. A tighter bound would mean fewer slices, and an epoch
  takes time in proportion to them.
- A query goes to every node that has a class block. On the 1,000 processes `evaluate` failed, because some did not answer within the client's 2 s. `export` worked.
  Clients now learn the nodes' timeouts ([typed-replies.md](typed-replies.md)). The run on 1,000 processes has not been repeated since.
- A new leader starts ingest again, so the rehearsals did not kill the leader.
- Training needs a second holder for each slice, or every pause stops the whole ring. For this job that takes nodes of at least 384 MiB.

## After the leader left the rotation

Release 0.5.0 trained 100 million listings on 1,008 nodes of 448 MiB, which shared 16 machines of 8 cores. It took 78.4 s, and 82.4 s with kills and pauses, for the same
fingerprint. Only 425 nodes got a slice, and the leader used 30 s of processor.

We also looked there for data that gives 50 GB of weights. One epoch of `--exact` on 4 million rows of 200 non-zeros, with 3 million features and 20,000 classes, took 160 s and gave only 3.3 GB.
A job that plans more epochs has [a finer grid](grid.md), and so should store more.

## A question for 1,000 machines

The rehearsal held, but its nodes shared 128 cores and most of a machine's links. Only 1,000 machines can show whether the full job keeps its bits and its memory cap
there, calm and under faults, and what it costs in core-seconds.

**A cluster of 1,000 was refused, so we ran 500.** Three had four cores and ran etcd, and the rest had one. Every node had one thread and 448 MiB, against 613 MiB of weights. These are single runs of 1b3b3b37 on 400 million listings:

| | First tile, s | Epochs, s | Whole job, s | Slices at the end | Largest peak, MiB |
|---|---|---|---|---|---|
| Calm | 15.9 | 15.8, 12.1, 13.2 | 57.1 | 219 | 354 |
| One machine three times slow, three kills and three pauses | 22.7 | 21.7, 14.3, 15.6 | 74.5 | 533 | 356 |

Both gave eed6dcd0f7f7, which was not compared with `train`'s or with another cluster's. The calm run cost 29,000 core-seconds, which is 2.6 times the median of a slightly later build on 64 machines.
An epoch's arithmetic took 4 s. A lap's hops bind, so 1,000 machines would probably cost nearly twice as much, and miss the target of three times.

## The question again, with release 0.10.0

The question stands. Does the full job give the bits of 64 machines on 1,000 one-core machines, with 448 MiB for each node, calm and with a slow machine, kills and a partition?
Does it cost at most twice their core-seconds, and take at most 1.3 times as long under the faults? Before that, 1,000 nodes on 40 machines must show that this release still admits the job and keeps to that memory,
since one machine has too little memory for them.

**A cluster of 1,000 was refused again, and 500 was the most to be had.** As before, three machines had four cores and ran etcd, and every node had one thread and 448 MiB. The data takes 30 GB, and the weights 620 to 740 MB.
All runs are of 037e20c0, and all gave 0f6ec410e0a7. No node passed 387 MiB.

| Machines | Run | Seconds | First tile, s | Core-seconds held, by the median |
|---|---|---|---|---|
| 64 of 8 cores, with all their memory | Calm | 48.1, 41.5, 36.5 | 29, 25, 20 | 21,200 |
| 40 of 4 cores, with 1,000 nodes | Calm | 127.4 | 67 | 20,400 |
| | A slowed machine, four kills, and 25 nodes cut off for 12 s | 168.4 | 95 | |
| 500 | Calm | 87.6, 63.4, 102.8 | 26, 18, 26 | 44,600 |
| | With faults, in turns with the calm runs | 137.4, 78.9, 151.3 | 19, 21, 18 | |

The faults were the same in each run. One machine was three times slow throughout. A node was killed at 8, 22, 42 and 80 s, and started again within a second. Ten machines were cut off at 55 s, for 12 s.
The run of 78.9 s ended before its last kill.

- **The bits are the same.** The 64 machines' model has a top-1 of 90.65, a top-5 of 96.24 and a log-loss of 0.478.
- **The cost is 2.1 times that of 64 machines, and misses the target of 2.** That flatters it: those 64 were on busy hosts, and took twice as long as [earlier ones](whole.md). In processor time it is 17,600 s against 5,900, or 3.0 times. 1,000 machines would cost more.
- **Faults take 1.57 times as long, and miss the target of 1.3.** Turn by turn it is 1.57, 1.24 and 1.47.
- `evaluate` of 100,000 rows through the client had not ended after 40 s on the 500 machines, nor after 30 s on the 1,000 nodes.

### Where the time went

This is the calm run of 87.6 s, in [the same form](where-the-time-goes.md) as for `whole`. These links are tunnels that one core must serve, so their limit is not independent of the processors'.
The limit of today's work is **35 to 40 s,** of which 13 are the nodes' own code.

|  | Seconds | Computing | All processor time | Links | GB sent by a machine |
| --- | --- | --- | --- | --- | --- |
| Ingest | 26.2 | 3.0 | 9.0 | 7.6 | 0.29 |
| Epochs | 61.2 | 9.8 | 25.6 | 32.1 | 1.20 |
| Whole job | 87.5 | 12.8 | 34.6 | 39.7 | 1.49 |

| Phase | Machines | Began | 50% | 90% | Last | Ended | Tail | A step: 50%, 99% | Computing | In Linux | Network | Disk | Stolen | Idle, with work | Idle, with none | Link, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Parse | 500 | 0.0 | 1.8 | 2.3 | 5.2 | 5.2 | 2.9 | 1.11, 2.00 | 46 | 17 | 2 | 0 | 1 | 12 | 22 | 0 | 0 |
| Count | 496 | 5.2 | 7.7 | 8.1 | 8.7 | 8.7 | 0.6 | 1.09, 1.85 | 8 | 11 | 21 | 0 | 7 | 25 | 27 | 18 | 0 |
| Number | 1 | 8.7 | 10.2 | 10.2 | 10.2 | 10.2 | 0.0 | 1.01, 1.01 | 2 | 2 | 7 | 0 | 2 | 14 | 73 | 3 | 0 |
| Scatter | 500 | 10.2 | 12.2 | 12.6 | 17.7 | 17.7 | 5.1 | 0.33, 1.65 | 18 | 16 | 12 | 0 | 4 | 22 | 28 | 4 | 0 |
| Assemble | 497 | 17.7 | 23.1 | 23.5 | 25.0 | 25.0 | 1.5 | 1.14, 2.71 | 7 | 16 | 31 | 0 | 12 | 21 | 13 | 32 | 1 |
| Load | 497 | 25.0 | 27.2 | 27.9 | 30.3 | 30.3 | 2.4 | 2.10, 3.78 | 43 | 15 | 12 | 0 | 7 | 11 | 12 | 8 | 0 |
| Epoch 1 | 497 | 26.2 | 45.0 | 47.9 | 49.3 | 49.3 | 1.4 | 0.00, 0.08 | 16 | 5 | 20 | 0 | 5 | 21 | 34 | 18 | 0 |
| Epoch 2 | 498 | 49.3 | 65.8 | 67.1 | 67.3 | 67.8 | 0.2 | 0.00, 0.12 | 16 | 5 | 22 | 0 | 6 | 22 | 29 | 22 | 0 |
| Epoch 3 | 499 | 67.8 | 85.0 | 85.6 | 86.0 | 87.5 | 0.3 | 0.00, 0.14 | 19 | 6 | 22 | 0 | 6 | 21 | 26 | 22 | 0 |

| Phase | Why the last were last |
|---|---|
| Parse | A slower machine: the host took 3 of its 5 s |
| Scatter | Waiting: they did no more and had nothing stolen, and the leader blamed another machine's link |
| Count, Assemble, Load | Mostly slower cores, whose probes took up to 1.7 times the median's |
| Epochs | More work: the machine that handed on for longest had up to 2,507 stages against 1,386. Another had a third of its time stolen |

**The epochs take 70% of the job, and compute for a sixth of it.** A machine runs about 1,300 stages in an epoch, of 5 to 7 ms each, and sends 400 MB, which is over half of the weights.
The network takes more of its core than training does. Neither figure falls with more machines, because a lap's hops grow with the slices and small nodes need about 250 of those.

**A kill costs far more than its node's share.** In the run of 137.4 s the first epoch took 73 s in place of about 20, and cores idled for 74% of it. Four of the faults fell in it, and a read timed out.
After each, the leader ordered the stages whose mass was lost to be run again. We have not measured how the 53 s divide among them.

**A new cut before the last epoch lost time.** In two of the six runs, one of them calm, the planner moved from about 497 nodes to 366 with one epoch left. That epoch then took 27 and 31 s, where the one before had taken 18 and 19.
In a third run the first cut had only 409 nodes, and its epochs took 76, 31 and 25 s. The two fastest runs kept about 250 slices with two holders each, from start to end.
