# Why nodes idled in the epochs

## The problem

On 128 machines `whole`'s epochs took 97 s and then [129 s](where-the-time-goes.md), for 48 s of computing. One machine ran 3,158 stages against the usual 2,000, and resent 14 times as many packets.
We took it for a bad machine, and suspected the new placement by pace.

**Both guesses were probably wrong.** The first cut ignores pace when memory is that tight, and the 2 GB that the median machine received during loading were the first epoch's class blocks.
In the model below, 3,160 stages is just what the neighbour of an *absent* node runs. It then sends the whole model over one link, which fills. No logs of that run were kept, so this is an inference.

The stages of `whole:250e6` on 16 machines showed two ways in which a node is absent:

1. **It is shunned.** An epoch's first stages often stall for 0.3 to 0.5 s. One node's first took 8.5 times as long as expected, so it told its senders that its queue would last for seconds. They heard
   of a node only by sending it a batch, and so sent it none for 14 s, while they had up to 366 batches waiting themselves. Some node idled like this in at least five epochs of nine. Among 128 nodes, several must in every epoch.
2. **It is still loading.** Ingest spares a slow machine its copies, so it fetches and indexes them during the first epoch. That took two of the 16 machines 14 and 18 s, against 7. This is still so.

## The model

A throwaway program drove the real router in steps of 2 ms, with 127 nodes of eight threads, two copies, 3,125 class blocks of 0.9 MB and 15 s of arithmetic. A stream carried 70 MB/s, a pair 150 and a node 300.
Speeds differed by 12% and drifted by 15%, and a quarter of the nodes stalled as the epoch began. A cell is the seconds of an epoch's laps, as a mean of three seeds. Equal nodes take 17.5.

| Router | Usual | One node's sending at a quarter | One node at a third | One absent | A tenth slow | With an eighth of the arithmetic |
|---|---|---|---|---|---|---|
| Release 0.11.0, without the stalls | 20.9 | 22.5 | 21.8 | 25.9 | 22.3 | 4.5 |
| Release 0.11.0 | 22.3 | 23.4 | 22.2 | 25.7 | 23.3 | 7.0 |
| A prior on a node's pace | 20.7 | 23.0 | 22.3 | 27.2 | 22.6 | 5.6 |
| **A poll of each successor that has had no batch for 0.1 s** | 20.9 | 22.5 | 22.2 | 25.7 | 22.7 | 4.5 |
| **Polls, and prices to the eighth power** | 20.5 | 21.6 | 20.4 | 24.8 | 22.2 | 4.4 |
| Polls, and the sixteenth | 20.2 | 23.6 | 20.3 | 25.4 | 22.4 | 4.3 |
| Polls, and exponential prices | 20.2 | 22.3 | 20.2 | 24.5 | 21.8 | 4.5 |
| The eighth power without polls | 22.0 | 24.3 | 23.0 | 26.1 | 23.3 | 7.0 |

So the old router already went round a slow link, and we changed nothing for that.

## On one idle machine

Twelve one-thread nodes had links of 625 Mbit/s, in three turns. The arithmetic varied by 15% between runs of one build, so a cell is the epochs' seconds *besides* their arithmetic.
That was about 7 s for `whole:3e6`, and 3 for `small:2e6`. The steep runs also counted a queue twice as heavily, which gained 1% in the model and was not kept.

| | Release 0.11.0 | [Smaller blocks](snapshots.md) | And polls | And the eighth power |
|---|---|---|---|---|
| `whole`, calm | 2.2, 1.2, 1.8 | 1.6, 1.8, 1.4 | 1.3, 1.5, 1.3 | 0.9, 1.0, 1.0 |
| `whole`, `stalls` | 2.5, 2.1, 2.0 | 2.3, 2.3, 2.0 | | 1.3, 1.7, 1.6 |
| `small`, calm | 0.7, 0.9, 1.0 | | | 0.8, 0.9, 0.9 |
| `small`, `slow-cpu` | 1.2, 1.2, 1.1 | | 1.1, 1.2, 1.2 | 1.1, 1.0, 1.0 |
| `small`, `slow-link` | 1.6, 1.6, 1.7 | | 1.4, 1.5, 1.5 | 1.4, 1.8, 2.0 |

The eighth power gave `small` 12% more hand-offs, and lost behind a slow link. So it applies only where a hop is under an eighth of a stage, as in `whole`.
In the simulator, stalls did not make the old router shun a node, so only the router's own test shows the difference.

## The end of an epoch

On 16 machines the last laps left most nodes idle for 2 to 5 s. The median merge then took 0.8 to 1.1 s, and the slowest 1.2 to 2.8. The slowest was usually on a node whose last stage had ended over a second before.

- **A slice is now merged once every lap has passed it.** A node with a free thread tells the leader what it has counted, a few times a second. That is done only for slices of over 4 million normalizers, since smaller ones merge in less time than the reports take.
- **Both replicas merge half of a large slice,** so each node pulls from two neighbours. In one run each, that took the median pull from 0.56–0.71 s to 0.46–0.51, and the slowest no lower.
- A second copy of a late merge was not built. It would pull the same mass over the same slow link.
- Nor was opening the next epoch before the commit. A new leader would have to adopt an epoch whose inputs no record names.

## The tiles

With example blocks of 60,000 rows in place of 34,000, the three epochs' arithmetic on those machines took 56.1 s, against 62.9 and 61.2. Top-1 was 85.39 against 85.40, and the log-loss 1.159 against 1.160. So data of over 4,096 blocks now gets them.

A profile of one machine, by lines of the source, is flat. Finding slots is 12% of its busy time, hints 9, refreshing peaks 8, dot products 8, choosing rows 5 and updates 4. The vectors take about 17.
The instructions with the most samples all wait for memory. The worst was the load of a changed row's feature, with 3%, which is now prefetched. That gain was not measured.

## All together, on 16 machines

These are single runs of `whole:250e6`. The last was on other machines, and also had a quicker ingest, so its times compare only roughly. The last two gave one fingerprint.

| | Epochs, s | Their arithmetic | The rest | From the last stage to the commit | MB in a mean hand-off | Epochs with a shunned node |
|---|---|---|---|---|---|---|
| Release 0.11.0 | 36.6, 28.0, 24.3 | 62.9 | 25.9 | 1.9, 2.2, 1.5 | 1.05, 0.81, 0.60 | 3 |
| Larger example blocks, and shared merges | 29.9, 23.2, 21.7 | 56.1 | 18.7 | 2.9, 1.3, 2.5 | 0.97, 0.82, 0.59 | 2 |
| Everything | 27.6, 23.1, 21.3 | 59.8 | 12.2 | 2.4, 1.2, 1.9 | 0.54, 0.60, 0.46 | 0 |

In the last two epochs, 127 of the 128 threads now run stages until the last two seconds of laps. The first merges began 0.9 to 1.7 s before the last stage ended, but most slices are complete only at the end, so **early merges gain little at this size.**

## On 128 machines, and what binds now

One run of the full job had epochs of 34.3, 21.1 and 39.0 s, for 14.0, 14.6 and 15.9 s of arithmetic. That is 94 s, and **misses the aim of 65.** The second epoch is the pace that all three could have.

- **A few laps run away in the last epoch,** which cost 18 s. One took 36 s, against 6.5 expected. Its tiles jumped from 240 to 2,300 µs, and then fell slowly for the rest of the lap. Twenty of 2,671 laps took twice their time of the epoch before, and the onsets were at unrelated places.
  Our explanation is **not tested.** A block remembers each bucket's squared masses for a whole lap, which is 33,334 tiles here. One unlucky row with a mass near 1, in a bucket that holds most rows and is seldom sampled,
  raises that bucket's probability a hundred times or more, and later rows dilute it only as a square root. The last epoch's small step makes the probabilities highest. A memory of at most about 2,000 tiles,
  or a cap on what one row adds to a bucket that is seldom sampled, should mend it. Either changes the bits, and no run of 250 million rows showed the fault.
- **Loading,** which cost about 13 s. The median node took 3 s and the last 24, and only half of the threads had work for the first 12 s.
  In a second run, two nodes were spared during assembling, and the data was cut for 126 nodes and not 127. The median node then fetched 3 GB in place of 0.8, and loaded for 15 s, and the last for 52.
  The planner's first cut does not follow where the blocks are stored. It should take the homes that ingest used, whenever those nodes are up.
- **The commits,** of 1.4 to 2.9 s. The median merge takes 1 s, and the slowest 3.
- **A lost node's mass.** Small nodes keep few checkpoints, so its laps start again, and a kill late in an epoch costs nearly the epoch so far. By our estimate, checkpoints on disk would halve that.
  Sending each stage's mass along with its class block would remove it, for about 5% of every calm run. Neither was built.
