# Preparing the full job for 1,000 small nodes

The job is 400 million listings from raw text, on 1,000 one-core nodes whose memory holds neither the data nor the weights. Such a
cluster is too costly to debug on, so this entry records how we looked for its problems on one machine. **None of these figures is from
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

## 1,000 machines, with release 0.10.0

The question stands. Does the full job give the bits of 64 machines on 1,000 one-core machines, with 448 MiB for each node, calm and with a slow machine, kills and a partition?
Does it cost at most twice their core-seconds, and take at most 1.3 times as long under the faults? Before that, 1,000 nodes on 40 machines must show that this release still admits the job and keeps to that memory,
since one machine has too little memory for them.
