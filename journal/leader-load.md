# How many stages the leader can order

## The problem

The first run of 400 million listings on 64 machines of 8 cores (a2085fb) took 64.3 s. An epoch had 1.75 s of arithmetic and took 4.2 s, and
the planner cut the data again twice, which cost about 5 s more. On 64 machines of *one* core, with an eighth of the rows, it was far worse: an
epoch with 1.7 s of arithmetic took 9.5 s. The run on 1,000 one-core machines would have had the same fault, and no rehearsal on one machine had shown it.

We built a program that logged, for each stage, how long its command and its report were on their way, and how long it fetched its input, waited for a thread
and ran. On the one-core machines these were 26 ms, 10 ms, 2 ms and 3.5 ms. A round trip between two idle machines took 2 ms, so the messages were queueing.

The leader's machine was 5% idle. In a profile the leader's own process had a third of it, and most of the rest went to passing packets through the
virtual network. **A stage cost that machine about 280 µs, where the planner assumed 40.** That figure had been measured on one large machine, where packets cost almost nothing.

## What we tried

All runs are of 50 million listings on 64 one-core machines, and give the seconds of the second epoch. Each is one run, and all but the second row's are from one set of machines. The settings were
switched by a temporary patch, which we did not keep.

| Copies of the data | Change | Stages in an epoch | Seconds |
|---|---|---|---|
| 2 | None | 31,900 | 9.5 |
| 2 | The network threads get a short time slice, and the others a higher nice value | | 13.0, against 13.0 without |
| 2 | The congestion control CUBIC in place of BBR | 31,500 | 9.5 |
| 2 | Half as many lap batches | 17,300 | 8.6 |
| 2 | A quarter as many | 10,700 | 5.7 |
| 2 | The leader's node holds no slice | 29,200 | 7.5 |
| 2 | That, and half as many batches | 16,800 | 5.6 |
| 4 | None | 15,200 | 5.0 |
| 4 | 0.4 times as many batches | 7,000 | 3.4 |
| 4 | **That, and the leader's node holds no slice** | 6,200 | **2.7** |
| 4 | Those two, and each node may be given 6 stages at once in place of 3 | 6,300 | 2.7 |
| 4 | Those two, and the threads' priorities | 6,300 | 2.8 |
| 8 | None | 8,200 | 4.0 |
| 8 | 0.4 times as many batches | 3,500 | 2.3, after 3.5 s more of loading |

Our first two guesses, that threads woke too late and that TCP held small messages back, were both wrong. Only sending the leader fewer messages helped.

On 64 machines of 8 cores with four copies, epochs took 2.3 to 2.4 s. Leaving the leader's node out, with 1.5 times the batches, gave 2.4 to 2.5 s. Splitting laps at 200,000 rows in place of 500,000
gave 2.9 and 3.7 s, because each part is a batch of its own. We kept neither.

## The decision

- A stage costs the leader's thread 40 µs, and its machine 280 µs that the cores share. The longer of the two counts. Saving a batch costs as much as six stages. The number of batches follows from that,
  and so does the number of copies, since more copies make a lap's stages fewer.
- The leader's node holds no slice once the cluster has 32 nodes for each core of its machine.
- We first used the node's `--threads` in place of its machine's cores. The timing model then gave `small` only 16 to 20 of its 24 nodes, although those share one large machine and their messages are cheap.

On real hardware a packet costs less than on these virtual machines. A one-core leader there gets fewer batches and more copies than it needs. We have not measured what that costs.

## The planner's other constants

We fitted them again to 20 settings on separate machines, which are listed in `crates/planner/tests/measured.rs`.

| Constant | Was | Is | Why |
|---|---|---|---|
| Transferring a byte | 2.5 ns | 4 ns | The virtual network uses the machine's own cores |
| Between two stages | 1 ms | 4 ms | Measured with a leader that was not busy |
| Scoring, from the shape alone | | About 0.7 of what it was | Tiles have become faster |

Given an epoch's measured work, the planner's time is from 0.71 to 1.17 of the measured one, and within 25% in 19 of the 20 settings. These are the runs that it was fitted to.
From the shape of the data alone, the work itself is still out by up to a factor of two either way, and `plan` prints a range for that reason.

## Two mistakes in the first version

The first version (2adc7fc) also took loading to cost 0.6 of what it had assumed, because that fitted the runs above. On 64 other machines of 8 cores, whose network was
over twice as slow, the full job then took **109.7 s.** The planner chose eight copies, which took up to 26 s to load. It then cut the data again after every epoch, since new cuts
now looked cheap and the machines' speeds kept changing. The old estimate had been hiding that weakness.

3c6edf3 restores the old estimate of loading, and limits new cuts. Unless a node is lost, the first cut must last two epochs, the second three, and each later one five. On a third set of machines the job then had two copies and no
new cut, and took 77.3 s. With one machine slow and one lost it took 83.6 s. We never had two versions on one set of 64 large machines, so we cannot say whether
this is better or worse than the first 64.3 s. Assembling the example blocks, which none of this touches, took 5.4, 8.8 and 7.7 s on the three sets.

The first version also added the leader's two costs, which gave 70 µs with 8 cores. But such a leader had ordered 18,000 stages a second with no queue. 4dac513 takes the longer of the two.
That change has not been timed on 64 machines.

On 270 machines with a leader of 8 cores (2adc7fc), an epoch of 108 million listings took 8.4 s, of which 3.6 s were arithmetic. The leader's machine used 2.6 cores. A bad day on 36 one-core machines
took 1.32 times the calm run, where it had taken 1.65.

## What is left

Every stage still passes through the leader. Nodes that handed class blocks on by themselves would remove that limit, and would need another way to route round a slow node.
