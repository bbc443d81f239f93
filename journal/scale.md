# Scale: 1,000 processes, 200 machines, and a projection

Every figure is from one run. The scripts and the records were in `benches/fleet`, which ef6f374 still has. `benches/cluster` has replaced it.

| Target | Measured | |
|---|---|---|
| 1,000 processes on one machine give the reference's fingerprint | They do | met |
| `fleet` on 50 and 200 machines gives `train`'s | `ee9aa88b65dd` in all eight runs | met |
| Work per node-second at 200, at least 85% of that at 50 | 86% over the epochs. From submission, 76% | met only for the epochs |
| 1% of them 3× slow and two destroyed, at most 1.3× | 1.09× from submission, 1.13× over the epochs | met |
| `fleet` on 1,000 machines, at least 70% | **Not run.** A rehearsal of its shape on 200 gave 66%, so we expect a miss | |
| `plan` within 25% | 19% over at 50, 7% over at 200 | met |

**We could not get 1,000 machines.** We asked once 200 worked, and after 20 minutes the provider had started none.
It told us to wait and ask for fewer. We did, for 500, and got none of those either. The most that we have had at once is 256.

## 1,000 processes on one machine

`crowd.py` at 3d804d3: 200,000 rows, 8,000 classes in 1,000 class blocks, 3 epochs, rings of 10, TLS, and
time-outs of 15 s. The 32 cores had a load of over 100 from other work, so wall times mean nothing.

| Nodes | A node's descriptors, median (most) | Its peak MiB | The leader: descriptors, MiB, CPU s | An etcd member: descriptors, MiB, CPU s, I/O MB | Transactions |
|---|---|---|---|---|---|
| 100 | 80 (136) | 18.8 (21.0) | 136, 19.5, 1.2 | 57, 46, 0.4, 7.1 | 40 |
| 300 | 73 (144) | 18.3 (21.2) | 334, 22.4, 1.8 | 126, 55, 0.3, 4.7 | 40 |
| 1,000 | 60 (298) | 17.9 (21.3) | 1,127, 36.1, 4.2 | 355, 69, 0.5, 5.8 | 34 |

At a99d655, with `fleet`'s 2,500 class blocks in 49 rings of 20, the leader used 4.6 s and 38 MiB, and 25 transactions.
Three tenths of its time went on writing to sockets, an order at a time. Waiting orders now go together (1965a08; not timed alone).

A node's memory and etcd's traffic stay flat. The leader and etcd hold one connection for each node. One
thing does grow as nodes × rings: at the end of an epoch each member reads mass from its counterpart in
every ring, and the leader has to name them all. The planner now charges for it, so it chooses 47 rings
for `fleet` on 1,000 nodes, where memory would allow over 100.

## `fleet` on separate machines

The latest runs, at daaa061. The machines are as described in the next section, and the 50 ran beside the 200, on others.

| Run | Nodes | First tile, s | Epochs, s | arithmetic + waiting + tail + commit | Work per node-second: epochs | from submission |
|---|---|---|---|---|---|---|
| calm | 50 | 23.6 | 113.1, 111.5, 107.0 | 88.4 + 20.2 + 1.0 + 0.9 | 100% | 100% |
| calm | 200 | 20.2 | 32.6, 31.6, 31.7 | 22.4 + 7.5 + 1.4 + 0.7 | 86% | 76% |
| 2 slow, 2 destroyed | 200 | 17.6 | 40.9, 37.6, 30.0 | 22.7 + 9.5 + 3.0 + 0.9 | 76% | 70% |

![Scaling](../docs/images/scaling.png)

From submission the job takes 0.78× as long as in the first runs at 50, and 0.73× at 200. Not all of that is ours: the
arithmetic alone took 0.87× and 0.89× as long with the same kernel, so these machines were faster. What changed is in
[uneven-machines.md](uneven-machines.md), and braids are in [retrain.md](retrain.md). Loading slices at 200 fell from 20 s to 10.

On 200 the leader used 14 s of CPU in 117 s, 95 MiB and 179 transactions, and the two etcd members that we read about 4 s and 58 MiB each. No node
passed 939 MiB of its 1,024. The hosts' own meters gave a median CPU use of 83% in the second epoch, where we counted 72%
(200) and 79% (50) for arithmetic alone; theirs includes TLS and the tunnels.

**A rehearsal for 1,000.** With a fifth of the classes, 200 machines have as few laps each as 1,000 would: 2.5 an epoch, in
rings of 22. Epochs took 8.0, 8.4 and 8.8 s, of which 4.9 s was arithmetic. If 1,000 machines did as well, that would be 66% of the
work per node-second at 50. They would do worse, with five times as many rings to exchange mass among and orders for the
leader to give. The cause is the sequential lap: through 22 members one takes 3 s even if it never queues, so rings spend much of an
8 s epoch filling and draining. Shorter rings would help the epochs, but `plan` rightly prefers long ones: in a job of three
epochs, loading larger slices costs more than it saves.

## The first runs of `fleet`

One-core virtual machines (AMD EPYC), 1 GiB a node under an rlimit, TLS, default time-outs, and three more
machines for etcd. Their traffic goes through tunnels that use the same core, and their speeds vary.
Each node made and read its own part. Of 208 workers, 11 had dead links or could not be set up, hence 197. The first four runs are at 54e3cd2. So is `train --no-save`, which
took 25 minutes on one machine of 8 cores.

| Run | Nodes | First tile, s | Epochs, s | arithmetic + waiting + tail + commit | Work per node-second: epochs | from submission |
|---|---|---|---|---|---|---|
| calm | 50 | 28.4 | 136.0, 139.6, 151.2 | 101.5 + 35.2 + 4.5 + 1.0 | 100% | 100% |
| calm | 197 | 32.2 | 46.5, 40.2, 39.7 | 25.1 + 11.7 + 4.6 + 0.8 | 86% | 73% |
| 2 slow, 2 destroyed | 197 | 30.0 | 47.5, 55.4, 36.6 | 25.8 + 14.9 + 5.0 + 0.7 | 78% | 68% |
| 3 with dead links, destroyed later | 200 | 54.9 | 47.9, 77.7, 48.2 | 26.5 + 24.1 + 5.5 + 1.8 | 61% | 50% |
| calm, rings by speed | 195 | 29.8 | 41.1, 38.3, 34.6 | 23.9 + 9.2 + 4.1 + 0.8 | 96% | 81% |

**Where the rest goes.** Arithmetic is about 5,000 node-seconds an epoch at both sizes. Three things do
not shrink with more nodes:

- Loading a slice. Every node takes in about 650 MB at any size, which was 13 to 18 s of the time to the
  first tile. It is why three epochs reach only 73% from submission. (Half of it was a hot spot, found later.)
- The tail, 4 to 5 s, which is the time that a full ring takes to drain.
- Cutting the slices again, which the calm 197 did after both epochs. Once, no lap ended for 10 s.

The yardstick is not perfect either: at 50, a quarter of the time is waiting. A ring goes at its slowest
member's pace, and the data leaves little memory with which to give a fast member more.

**Rings by speed.** So the fastest holder of each slice now goes to the first ring, the next to the second,
and so on (9bb972f; the run was of a working tree a little before it). The epochs took 0.90× as long, on two nodes fewer. That is weak evidence: the first epoch, which
the change cannot affect, also took 0.88×. The third is the best sign, where waiting fell from 9.6 s to 5.7.
We did not run 50 again, so the 96% compares two commits.

**The faulty run.** Two nodes shared their cores with two busy loops each, all along. One other was
destroyed in the first epoch and one in the second. Each loss fenced one ring of 19.

**Load.** On 197, the leader used 35 s of CPU in 159 s and 95 MiB, with 267 transactions. No etcd member
used over 7 s or 82 MiB. The largest peak of any node was 1,013 MiB of 1,024, by its own report and by
the kernel's. The hosts' own meters gave a median CPU use of 79% on 50 machines, where we counted 70%
for arithmetic alone, and 61% on 197 around the first commit, where we counted 54%. Their memory figure
includes the page cache, so it is only a bound: a median of 44% of 4 GiB.

## What the runs found

| | Fix |
|---|---|
| A node of 1 GiB peaked 6 MB over, with an old job's slice cached. The rlimit does not count the program's own pages | The process's reserve grows with the node (22d5d46) |
| A leader takes 17 KB for each node, and nothing budgeted for that or for its CPU | From 100 nodes up it gets no seat (31e29c2). Not measured alone |
| The planner took hand-offs to be nearly free, and would have made rings of 37 on 1,000 nodes | It counts repacking, and a virtual machine's cost for a byte (54e3cd2) |
| A dead link between members of *different* rings failed the merge. The batch was revoked and run again, and the merge failed again, three times before we destroyed the machines | A suspect whose merge fails loses its seat (c79b6f1). A story [now isolates this](bugs.md#with-tight-disks), but it was not tried on those machines |
| The story written for that showed another fault: of two nodes that cannot reach each other, the same one was suspected every time, even when it was the sound one. A job of 28 s took 120 s to over 330 | If working round one has not helped, the other is suspected too (c79b6f1). The job takes at most 40 s on the seeds timed |

## `plan`

The costs of a byte, of repacking and of the calls between rings were estimated beforehand, roughly, from
13 machines and from the 1,000 processes. Then one number was fitted to the two calm runs: the pace of a
thread, from 1.2 to 1.0 × 10¹⁰ weights a second. So the first prediction is the test, and the second is a fit.

| | Mean epoch, s | Before | After |
|---|---|---|---|
| 50 | 142.2 | 121.7 (−14%) | 143.9 (+1%) |
| 197 | 42.1 | 33.0 (−22%) | 38.8 (−8%) |
| 1,000 | not run | 9.0 | 10.3, which would be 69% of the work per node-second |

With nothing fitted again, `plan` at 71787b5 gives 131.7 s for the latest run at 50 (+19%), 34.4 s at 200 (+7%), and 9.3 s for
the rehearsal (+10%). For 1,000 it gives 9.6 s, which would be 58%.

That pace holds only while a class block fits in the cache. For other shapes, give `--weights-per-second`.

## A projection of the full job

400M rows × 60 non-zeros, 3M features and 80,000 classes, on 1,000 machines of 16 cores, 64 GB and 10 Gbit/s.
**Nothing of this size was run.** The pace is that of `train` on one core of the same machines, with 2M rows × 60
non-zeros, 3M features and 1,024 classes.

| Width | Measured ns a non-zero | Laps | One lap, s | Cores in use | `plan`: an epoch, s | 10 epochs, after ingest |
|---|---|---|---|---|---|---|
| 32, the default | 9.5 | 2,500 | 230 | 16% | 350 | 58 min |
| 16 | 5.8 | 5,000 | 140 | 31% | 216 | 36 min |
| 8 | 6.3 | 10,000 | 150 | 63% | 233 | 39 min |

**The sequential lap is what binds.** There are fewer laps than cores, so an epoch takes one lap's time
however many machines there are, and `plan` adds half as much again for filling and draining. Links carry
2 to 5 GiB an epoch, which is nothing. `--block-width 16` lifts the limit enough for the aim of an hour.
Narrower blocks gain no more, because each non-zero still costs a cache line. Beyond that a lap would have to be
split among threads, which is not built.

The projection could be wrong either way. With so few classes, more of the measured rows were updated and
more time went on packing than in the full job. But one core had the memory to itself, where 3 to 10 would share it.
Ingest is not counted.

    rotamax plan --rows 400000000 --nnz 60 --features 3000000 --classes 80000 --nodes 1000 \
        --threads 16 --memory 64GB --link-rate 10Gbit --weights-per-second 3.4e9

For width 16, add `--block-width 16` and give 2.76e9. The default pace is that of class blocks which fit in the cache, and would flatter this job.
