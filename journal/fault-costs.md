# What a fault costs

## The problem

At ef6f374 a bad day took 1.5 to 1.67 times the calm time, and two kills in every epoch 1.68 times ([stages.md](stages.md), [full.md](full.md)).
Most pauses of two seconds got the node fenced. A job stayed on 42 of 51 nodes after a partition had healed. On real text, a fifth of an epoch was waiting.

## The instrument

The simulator runs real arithmetic on tiny jobs, and a piece of work takes a random time, so it cannot say what a job of real size would take.
`crates/protocol/tests/timing` runs the real leader against nodes that only model the cost of each task, in virtual time. Its constants are those of stages.md.
With the old leader it gave 1.72 for the bad day on `small`, where processes had given 1.67; 1.74 for two kills an epoch on `many`, against 1.68; and 1.21 for a slow node, against 1.16.

It leaves out ingest, disks, the cost of each request, and the loss of the leader. Its merge still sends 8 bytes a row, as the old one did.
**All figures below are from this model, unless they say otherwise. [Measured on processes](#measured-on-processes) has the real timings.**

## What changed

| Cause | Change |
|---|---|
| A stage went to the holder with the fewest tasks. A heavy lap could land on a slow node, or queue behind other heavy laps on the first node to open the epoch | Each lap's cost is measured, and a stage goes to the holder that should finish it soonest. A lap that would end after all other work waits for a better holder (e18c05b), and goes first in that holder's queue (fdfd7e9) |
| A holder was fenced after three missed heartbeats, however much work it had | It gets no more stages, but is kept while the others have work, and then for as long as its work would take to do again (e18c05b) |
| Every slice had the same number of holders | They may differ. The cut allows for the fixed cost of a hop, and free nodes join the slices that exist (e18c05b, 4c1309d) |
| Every holder kept room to combine a split lap, so on small nodes no slice could grow | One holder with that room is enough (512c14d) |
| An outage of a few seconds caused a new cut, and its end another | While nodes are away, a new cut must pay for its loading within the time for which they have been gone (e18c05b) |
| Nodes were taken if they saved 4% of the time, however many they were | Twice the nodes must be 11% faster, and threads beyond the number of laps count for nothing (e18c05b) |
| Three nodes that were cut off often had both copies of a class block | Clusters of 16 machines keep a spare copy while they train (e18c05b, ce416d2) |
| With both disks of an example block cut off, the job read all its files again, although the block was in memory | It waits a minute first (6de6c26) |
| A new leader did nothing for 3 s if two nodes were missing | It runs laps once half have joined, and waits only to commit (512c14d). The gain has not been measured |
| A warning that a peer was silent lasted 0.75 s. A task with many blocks to save then waited 3 s for every eight of them | The warning lasts until the peer is back, and also ends that peer's own writes (6a6f295) |

The last of these was found on processes, and the model does not show it. With five nodes, one of them slow and one frozen for good, the epoch of the loss took **18.7 s
before 6a6f295 and 2.4 s after**, where other epochs took about 1.2 s. That is one run each, on a busy machine.
A first story for it also passed with the short warning, and was removed. `stories/outages.rs` now guards it, and fails with the short warning.

## Results

Seconds from the stored data to the last commit, before (ad8c440) and after (4c1309d). Runs with faults are the mean of three choices of victims, but for `full`.
`text` has the shape of `kernel`. A slow node or link is three times slow. The pauses last 2 s, and come every 1.3 epochs.

| | `small`, 40 epochs, 24 nodes | `many`, 24 nodes | `many`, 20 epochs, 52 nodes | `text`, 5 × 8 cores | `text`, 8 × 8 cores | `text`, 52 nodes | `full`, 64 × 8 cores |
|---|---|---|---|---|---|---|---|
| Calm | 41.1 → 42.1 | 33.4 → 34.2 | 42.0 → 38.0 | 85.0 → 79.1 | 55.8 → 52.9 | 76.2 → 74.7 | 72.6 → 70.4 |
| Slow node | 49.8 → 46.6 | 40.5 → 40.8 | 38.9 → 38.6 | 111.5 → 95.0 | 68.6 → 57.1 | 79.1 → 75.3 |  |
| Slow link | 51.2 → 52.8 | 38.0 → 40.8 | 43.9 → 42.3 | 92.4 → 82.3 | 57.5 → 55.3 | 81.8 → 78.9 |  |
| One killed for good | 49.7 → 47.5 | 43.7 → 41.6 | 44.3 → 38.8 | 96.1 → 97.8 | 77.5 → 60.3 | 77.9 → 76.8 |  |
| One slow, and one destroyed in epoch 1 | 49.3 → 48.2 | 40.5 → 42.7 | 40.2 → 39.7 | 140.2 → 130.3 | 69.2 → 67.4 | 79.9 → 77.8 | 81.3 → 81.4 |
| Pauses | 93.1 → 76.6 | 44.2 → 43.9 | 48.0 → 49.4 | 93.8 → 88.2 | 68.3 → 62.0 | 84.7 → 80.6 |  |
| Two kills an epoch | 86.7 → 93.1 | 58.0 → 59.2 | 56.8 → 58.6 | 104.0 → 114.4 | 78.4 → 76.9 | 92.7 → 88.0 |  |
| Bad day | 70.7 → 64.9 | 55.4 → 56.7 | 44.9 → 49.7 | 158.4 → 136.4 | 86.6 → 78.5 | 92.5 → 89.8 |  |

The gains are on real text and on nodes with several cores. On `many` with 24 nodes nothing has improved but the loss of one node, and some figures are worse.
On 52 nodes, the planner now takes the merge to be cheap and chooses 4 slices with 13 holders. The model's merge is not cheap, which may explain that column's losses.

**The bad day still misses its target of 1.3 on most of these clusters, and two kills an epoch miss 1.5 on three.** There are three causes.

- A node holds one slice, and 24 small nodes only just hold the data three times. A slice that loses a holder has a third less speed, and other
  slices can take over only what their memory allows, after loading it. A node that restarts needs 2 s to load, which is most of an epoch.
- A silent node is noticed after 1.1 s, which is a whole epoch of `small`.
- On 5 and 8 machines, the bad day takes a third and a fifth of all the arithmetic away for good. No schedule can make that up.

## Measured on processes

These runs of `benches/retrain` compare ef6f374 (old) with f86acfa (new), in turns, on one idle virtual machine of 32 cores. There are 24 one-thread nodes of 256 MiB,
with links of 625 Mbit/s. Times are seconds from submission to the last commit, so they include ingest, which the model leaves out. Every run had the fingerprint of its own
build's `rotamax train`. The two commits also differ in ingest, the learner and storage, so these figures do not isolate the scheduler.

**The new build is slower in every scenario but the bad day and one small job alone, where the two are about level.**

| Scenario | Old, each run | New, each run | New ÷ old, medians | The model's new ÷ old |
|---|---|---|---|---|
| `small`, calm | 8.8, 9.7, 9.1 | 10.9, 10.6, 10.3 | **1.16** | |
| `many`, calm | 38.6, 40.1, 38.5 | 42.4, 40.9, 37.2 | **1.06**, and the ranges overlap | 1.02 |
| `small` for 40 epochs, calm | 44.2, 42.1, 39.9 | 45.5, 45.0, 43.1 | **1.07**, and the ranges overlap | 1.02 |
| `small` for 40 epochs, `bad-day` | 71.2, 71.5, 68.5 | 71.5, 68.4, 68.5 | 0.96, and the ranges overlap | 0.92 |
| `small`, one slow node (`slow-cpu`) | 11.7, 11.5, 10.9 | 12.5, 12.2, 11.9 | **1.06** | 0.94 |
| `small`, one node killed (`kill-worker`) | 11.5, 10.3, 10.2 | 12.2, 12.0, 11.3 | **1.17**, and the ranges overlap | 0.96 |
| `small`, two kills an epoch (`churn`) | 13.9, 13.3, 14.4 | 18.6, 17.3, 17.9 | **1.29** | 1.07 |
| One job of 300,000 rows, on 60 nodes | 3.9, 3.8, 3.5 | not run, 3.8, 3.7 | 0.99 | |
| Six such jobs at once (`six-jobs`) | 10.0, 9.3, 8.6 | not run, 11.7, 10.6 | **1.20** | |

The next table sets each median against the same build's calm median. The model's figures are for 40 epochs of `small`. On processes only the bad day had
40 epochs. The other faults had 6, so ingest is a third of those runs, and they compare only loosely with the model.

| Cost | Target | Old | New | The model, old → new | Is the target met? |
|---|---|---|---|---|---|
| Bad day | 1.3×, plus the time for which data is out of reach | 1.69× | 1.52× | 1.72× → 1.54× | No. Without all 8 s of the partition it would still be 1.34× |
| One slow node | 1.15× | 1.26× | 1.15× | 1.21× → 1.11× | At the limit |
| One node killed | An epoch (1 s) plus 3 s | 1.2 s more | 1.4 s more | 8.6 s → 5.4 s more | Yes |
| Two kills an epoch | 1.5× | 1.53× | 1.69× | 2.11× → 2.21× | No, and it is worse |
| Six jobs against one | 1.5× | 2.45× | 2.97× | | No, and it is worse |

- Most of the loss in calm runs comes before the first tile. The median time to reach it rose from 3.1 to 4.2 s on `small`, and from 4.8 to 6.6 s on `many`.
  The rest of the job went from 6.0 to 6.4 s, and from 33.8 to 34.3 s. The cause has not been looked for.
- The better ratios are due in part to slower calm runs. The bad day adds 23.5 s where it added 29.1, and the slow node 1.6 s where it added 2.4.
- With two kills an epoch, waiting rose from 0.66–0.84 s an epoch to 0.96–1.26 s, and the bytes on a link from 38–41 MB to 61–65 MB.
- The partition cut off every holder of some slice in all three of the new build's bad days, and in the last of the old build's.
- The slow node was meant to get a third of a core. The benchmark measured 0.15 to 0.17 with both builds, so the fault may be harsher than the target's.
- The 60 nodes share 32 cores, so six jobs may not have the room that the target assumes. The old build's 2.45× is also far from the 1.58× in stages.md, which has not been explained.
- For lack of time, `small --exact` and the faults on `many` were not run, and the new build has only two runs on 60 nodes.

## What was tried and dropped

| Idea | Result |
|---|---|
| Smaller groups for the last quarter of the work, to shorten the tail | No gain: 55.9 s against 55.6 without, on `text` with 8 machines |
| Half the usual size for all groups | 2% faster on `text` with 8 machines, and 4% slower with 52 |
| Giving a slow holder the lightest group when the heaviest would be too slow there | No gain: 62.0 s against 61.1 without |
| Choosing by backlog unless the lap is critical | No gain over the expected finishing time alone |
| 2.5 times the windows in flight, in place of 1.5 | 4% faster on `text` with 52 nodes, and nothing elsewhere. It puts off the saves to the end of the epoch, and the model has no disks to show that cost |
| A new cut must pay for its loading twice, to allow for cutting back | The bad day on `small` took 71.5 s against 68.0 |
| Using each epoch's measured costs as they are | One noisy measurement put most laps in a few groups. They are now averaged with the earlier ones |

Slices that overlap, as in chained declustering, would let the neighbours of a lost node pass its work round the ring with no loading. That addresses the first
cause above, at the price of more hops for each lap. It was built later: see [overlapping-slices.md](overlapping-slices.md).
