# Rotation without the leader

## The problem

The leader ordered every stage, because only it could say whether that stage's mass counted. Its reports grew as nodes^1.8: 3,700 an epoch on 14 nodes, and 153,600 on 112.
To spare it, the planner made batches large and left nodes unused. And nothing within an epoch outlived the leader, so a job whose leader died every 10 s made no commit in 84 s.

## The design

**The right to count a tile travels with the class block.** A *leg* is some tiles of one lap with that right. The leader deals legs, the replicas hand them on, and a sender that may
have handed a leg on never uses it again. So a failure can lose a leg, but cannot copy one.

**Every failure has the same cure,** a *survey*. Each replica stops after its present tile, and lists the tiles that it has counted, the class blocks that it has, and its results. The
leader makes new legs of what is missing. That covers a lost node, a hand-off that broke off, a lost result, a new cut of the data, a rebuild that must go first, and a new leader.
`leader/src/training/epoch/mod.rs` has the arguments for safety and against deadlock.

None of the alternatives below was built. They lost on argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who may count a tile? | The one leg that has the right | Sending each tile's mass to two keepers that ignore repeats. By the planner's constants that adds 12% to scoring for each copy, on calm days too |
| | | Asking a keeper for the right. That is a round trip for each stage, and a lost keeper needs a survey anyway |
| Where does a lap go on after a failure? | From a checkpoint: any class block that a node still has in spare memory. A lap leaves one after every eighth stage | Keeping each output until the next node has handed on. That saves the lap, but the lost node's mass still needs its laps from their starts |
| Who begins a lap? | The leader deals two batches a thread, and more when asked | Dealing all at once. With one slice a lap is one stage, so a slow node would need a protocol for stealing |
| What if full buffers wait for each other? | The leader deals only half of all buffers' worth. If they jam anyway, a batch goes back and that limit halves | Credits with a slot kept free. Blocks grow on their way, so every slot would have to be of the largest size: 10.6 MB, for blocks of 60 KB |
| Where is the plan recorded? | Nowhere. Each accumulator remembers its last plan, and a new leader keeps those of the latest | In etcd. That is a transaction for each failure, and the survey has to be made in any case |
| Whose tokens does an adopted result have? | The new leader's, under which the node reports it again | The old plan's. Outside checkers rely on every writer having the term of the commit |

The next epoch needs the merged normalizers, so it cannot overlap the merges. The merges do overlap the last saves, and a lap's first read overlaps the opening of the epoch. The leader never waited for etcd between epochs.

## What the simulator found

- **A hand-off can arrive twice.** The simulator replays whole connections, which copied a leg in about one seed of 750. The merge's check caught it. A receiver now remembers how many stages each leg had when it last came.
- A replica whose accumulator a new leader had rejected joined the same plan afresh, and the end of its first task stopped its second. Tasks, and not plans, are now the keys.
- No random seed has jammed. The failpoint `crowding` does, so that the cure is tested.

## Measured

Listings with 80,000 classes and 4 epochs, on one quiet machine of 32 virtual cores. Medians of three runs in turns, with the range. Every fingerprint was `train`'s.
The new build also has the first three changes of the next section, and a few to ingest.

| | Old | New | Target |
|---|---|---|---|
| 5M rows, 112 nodes of 160 MiB: seconds | 20.2 (19.8 to 20.7) | 12.6 (11.7 to 12.6) | |
| Processor seconds | 576 (563 to 588) | 351 (326 to 352) | |
| Against `train` | 7.3 | 4.5 | 3, **missed** |
| Reports for each node and later epoch, with heartbeats | 385 to 476 | 30 to 39 | 60 |
| 25M rows, 32 nodes of 1 GiB: seconds | 28.4 (26.0 to 28.5) | 28.6 (28.2 to 29.9) | |
| Processor seconds | 811 (748 to 826) | 817 (800 to 856) | |
| Against `train` | 2.3 | 2.4 | 1.4, **missed** |
| Reports for each node and later epoch | 306 to 316 | 43 to 58 | 60 |

With the loading, the first epoch has 48 to 52 reports a node in the first job, and 104 to 109 in the second.

**On 32 nodes a later epoch takes about 7% more processor time than before,** for the same bytes sent. System time fell and user time rose. We have not found the cause.
The leader was never the limit there. The hops are.

## Routing

In the simulator, twelve nodes ran two epochs. These are the times against calm ones, over eight seeds, with one node three times slow, and with one killed in mid-epoch. Differences under 0.04 may be noise.

| A successor's reply is remembered for | Slow | Killed |
|---|---|---|
| 4 stages | 1.13 | 1.19 |
| 4 stages, and its queue is taken to drain meanwhile | 1.11 | 1.25 |
| **16 stages** | 1.10 | 1.20 |
| 16 stages, draining | 1.14 | 1.22 |
| 16 stages, with a lower price of hops | 1.15 | 1.23 |

## Hops

We had expected the leader's messages to be most of the excess over `train`. They were not: on 14 nodes, taking the leader out left an epoch's processor time as it was. The cost is the model's bytes times the stages of a lap.

| Change | By itself |
|---|---|
| Only one node in 128 keeps room to combine split laps, and the smallest buffer holds one block of the largest size, not two | On 112 nodes, 13 stages in place of 33 to 51. An epoch sends 2.0 to 2.6 GB in place of 4.5 to 8.6 |
| The free part of the buffer is lent to the allocator's cache of freed mappings, which also extends a mapping that is too short | Not measured alone. Before it, faults and the clearing of pages were about a tenth of an epoch's samples |
| A first placement is charged no fetching for the example blocks on a node's own disk | Not measured alone |
| Snapshots are packed with tables of shuffles where there is AVX2 but no AVX-512 | Saving and restoring a row takes 31 ns in place of 60, in a loop over made-up blocks. AVX-512 takes 17. It came after the runs above |
| The planner's guesses of a model's size and of the cost of loading are fitted to these runs | On 32 nodes an epoch sends 14 to 16 times the model, where it sent 19 to 20. That is one run each, on a busy machine, and after the runs above |

## What is left

- The planner still leaves a third of the memory unused in the 25M job. It assumes links of 625 Mbit/s, and never learns what a hop really costs.
- Each thread's workspace still reserves twice the largest block, and each row has state for two open epochs. Both keep data out of small nodes.
- A survey stops all replicas until the slowest has answered, and waits while one is suspected.
- A bad day, a model of 5 GB, and separate machines have not been timed. `leader/tests/timing`, which modelled the old tasks, is gone.

## More checkpoints

After the planner was fitted again, the simulator's test of a lost replica gave 1.2501 times the calm run, against its limit of 1.25. A
checkpoint after every fourth stage, and not every eighth, gives 1.242. We did not measure what the extra checkpoints cost on real nodes.
The margin is thin, so most of the cost of a loss lies elsewhere.

## A question for separate machines

On one machine the nodes share a memory bus and have no real links, so it cannot show how much of the full-size job is now waiting, in
ingest or in the tails. That needs `listings` on 64 machines of 8 cores, beside release 0.3.0 on the same machines.

One run of each, the new build first. It was 980f812d, from before the extra checkpoints. Seconds:

| | Whole job | To the first tile | Arithmetic | Waiting | Tails | Commits |
|---|---|---|---|---|---|---|
| Release 0.3.0, ten epochs | 57.8 | 18.1 | 14.2 | 9.1 | 13.6 | 2.7 |
| The new build, three epochs | 36.2 | 12.2 | 4.1 | 8.5 | 10.1 | 1.3 |

**The job is quicker only through ingest and fewer epochs. An epoch is twice as slow as before:** 9.8, 8.3 and 5.9 s, against a mean of 4.0, for
the same arithmetic. We have not found why. The old job's first epochs may be slow too, and we did not keep their times. Laps are now split
less, which lengthens the longest. The leader had 57,386 reports in all, and the median node sent 2.4 GiB and peaked at 3.0 GiB.
Parsing ended at 2.7 s, counting at 4.4, scattering at 7.1 and assembling at 12.0. The fingerprint was not compared with `train`'s.

## Why epochs were slow on 64 machines

We had nodes log every stage and hand-off, and wrote `benches/cluster/stages.py` to add the lines up. One traced run answered the question. Its epochs took
9.9, 6.6 and 6.9 s for 2.4 s of arithmetic.

| Suspect | What the trace showed |
|---|---|
| **The busiest node** | Every lap passes every slice, so one node sets the pace. About one machine in 30 was three times slow, and one in eight 1.4 times. The busiest node ran stages for 34 s, and the median for 18 |
| **Stages never ended early** | The old leader could end a stage anywhere. Without that, the node after a slow one runs both its slices for every lap |
| **The queue of hand-offs** | A node offered ten batches at once, oldest first. An offer took two round trips, which was 14 ms as a rule and 30 on busy machines. The last laps had spent up to 4.9 s in those queues |
| **Two replicas** | A slow machine's partner must pass on the whole model, 800 MB. Plain TCP between neighbours gave 100 to 300 MB/s, and 50 to 90 on slow machines |
| Finding a lap's next tile | `Iterator::nth` on a mapped range takes linear time. With 6,667 example blocks that was 5% as much as the tiles |
| The longest lap | 2.5 s of arithmetic and 0.7 s of hops. It was not yet the limit |
| The dealing limit, held-back reports, saves | Nothing. Nine laps in ten had begun by 0.3 s |

With 24 offers at once, four network threads and CUBIC, the later epochs took 5.9 and 5.0 s. Only the first of those was kept, since offers took as long as before.

### Routing by prices

We tried policies in a throwaway model of 64 uneven nodes, fitted to the trace. It gave 5.6 s for the old router. A linear program gave the best that any routes could do
for the processors: 3.5 s with two replicas, and 3.0 s if stages may end early. The cells are the model's seconds for an epoch's laps, as means of six clusters.

| Policy | Two replicas | Three | Two, with ten times the arithmetic |
|---|---|---|---|
| The old router | 5.6 | 3.7 | |
| With 24 offers at once | 4.7 | 3.6 | |
| And the most urgent offered first, with the longest laps halved | 4.5 | 3.5 | 38 |
| Early ends, with prices from the queues | 5.1 | 3.4 | 27 |
| The same, with each node passing on its successors' prices | 5.4 | 3.5 | |
| Early ends, with prices from **all the work so far** | 4.8 | 3.4 | 25 |
| **And the time of hand-offs counted as work** | 4.4 | 3.0 | |

- Queues make bad prices. They exist only at bottlenecks, and laps travel in convoys, so even equal nodes took detours.
- A node with a slow link does little work, so it looked cheap, and filled all its senders' offers. That took 61 s where the old router took 55. Pricing slow hand-offs gave 39.
- On real machines a lap had 30 stages where 22 would do, and the links then bound. A toll on detours took the model from 4.0 s to 3.7. It costs where hops are cheap, so it follows their share of the work.
- Letting the longest laps ignore most of the price gained 0.2 to 0.4 s in the model.

### On the machines

These are from one set of 64 machines of 8 cores, with one run each. Processors differ by up to two times between machines, and traffic uses their cores.

| Build | Whole job | From the end of ingest to the first tile | Epochs | Top-1 | Log-loss |
|---|---|---|---|---|---|
| Release 0.5.0 | 40.0 | 0.3 | 12.9, 8.0, 5.6 | 90.59 | 0.488 |
| Prices, three replicas, and parts of at most 500,000 rows | 28.4 | 1.7 | 5.9, 3.8, 3.4 | 90.48 | 0.495 |
| Prices, four replicas, and parts as before | 31.4 | 2.4 | 7.6, 3.9, 3.7 | 90.59 | 0.488 |

**We dropped the smaller parts.** They split 94 more laps, and lost a tenth of a point. Without them the longest lap ended only 0.15 s after the light ones.

### Questions for the next loan

1. What do the toll, the rule for long laps, and hand-offs in one round trip gain on 64 machines? Only they have links that bind.
2. How long does the job take as 512 nodes on those machines, now that most hops can stay on a machine?

These ran on a third set of machines, once each. The jobs of three epochs had release 0.5.0's fingerprint.

| | Whole job | Target | Ingest | First tile | Epochs | Arithmetic in a later epoch |
|---|---|---|---|---|---|---|
| 64 nodes, three epochs | 26.1 | 19, **missed** | 11.2 | 13.0 | 6.1, 3.5, 3.4 | 1.6 |
| Ten epochs, on the 59 nodes that the planner chose | 50.9 | 35, **missed** | 10.0 | 12.0 | 5.8, and then 3.1 to 4.4 | 1.8 |
| 512 nodes, three epochs | 37.4, or 1.43 times | 1.2 times, **missed** | 14.7 | 17.7 | 8.4, 5.9, 5.3 | 2.1 |

- A lap now had 28 stages, and nine in ten had ended by 2.4 s, against 2.6 and 3.0 before. The longest ended at 3.1 s, and merging took 0.4 s more. The machines differed, so this does not separate the changes.
- **Sending a batch without asking first gained little here:** a median hand-off took 16 ms in place of 18, because the links bind. We kept it for 1,000 nodes, where a lap has over 300 hops. The model gave 12.3 s there in place of 14.6.
- With 512 nodes, the median hand-off took 1 ms, since the hash ring now keeps seven hops in eight on their machine. We did not time that size without it.
- In the simulator, a slow replica now costs 1.07 times the calm run, and a lost one 1.13, where it cost 1.242.

### Part of a second copy

When a rehearsal of `whole` lost an eighth of its machines, two replicas no longer fitted, and the job fell to one. No work can then move. So each run of such a placement now goes on into
the next as far as its node's memory allows. Only the planner's test and the simulator have run that.

### Processor time on one machine

One run each, on a busy machine, with four epochs. Every fingerprint was that of its build's `train`, which has become quicker too.

| | Release 0.5.0 | Now | Target |
|---|---|---|---|
| 25M rows on 32 nodes of 1 GiB: processor seconds, and against `train` | 505, 1.8 | 502, 2.0 | 1.4, **missed** |
| Reports for each node: in the first epoch, and in later ones | 110, and 48 to 64 | 101, and 37 to 39 | 60, **missed in the first** |
| 5M rows on 112 nodes of 160 MiB: processor seconds, and against `train` | 237, 3.9 | 216, 3.7 | 3, **missed** |
| Reports for each node and epoch | 33 to 47 | 31 to 42 | 60 |

Routing cannot mend these. The excess is in hops, and in indexing each replica's data into fresh pages.

### What is left now

- **The links bind.** A node sends 340 MB of class blocks in an epoch, at about 150 MB/s. In the model, blocks that were 30% smaller gave epochs that were a quarter shorter.
- Loading the third replica makes the first epoch about 4.5 s longer than the others. Laps cannot pass a slice until one of its replicas has loaded its whole run.
- The lap with 56 parts is combined on one thread. The slowest combination of an epoch took 1 to 2.7 s, and was sometimes the last thing to end. It now skips the features that a part and the start both lack, which we have not timed.
- A survey still stops all replicas until the slowest has answered. A bad day and a model of 5 GB have still not been timed.
