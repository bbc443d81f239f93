# Small jobs

## The problem

A node trained one job at a time, so a small job waited for the end of one that needed every node. In ingest, a job collected a step and started
its next in one go, so the oldest job kept every place.

## The choice

- **A short job trains as a guest,** in the memory that a larger job's slices leave. No data of the larger job moves. A guest must be expected to end within
  10 s, since it takes memory that queries and steps may want. A job that fits in no such room still waits.
- **Places for steps go to the job that should be done first.** That is its arrival, plus a time in proportion to its size. So no job waits for ever.
- **Less urgent jobs start no steps where a short job trains,** beyond one step each.

The other design puts a small job first in the queue, so that the large one gives way at an epoch's end. It is
[small-jobs-giving-way.patch](small-jobs-giving-way.patch), with `SHARING=way`. It needs no spare memory, and measured about the same with the short epochs
below. It was not chosen because a small job then waits for up to a whole epoch. That is reasoning: long epochs were not measured.

## Measurements

All are from `benches/cluster/sharing.py`, and every job had `train`'s bits. Each cell has three runs.

| `behind`: four small jobs | The worst of them, against the idle cluster | The large job's time |
|---|---|---|
| 2M rows on 6 nodes, on a machine with a load of about 100: release 0.5.0 | 11.1, 12.2, 11.2 | -4, +24, +11% |
| The choice | 2.9, 2.7, **12.0** | +11, +17, +18% |
| 3M rows on 12 nodes, on a machine of their own: before | 3.1, 4.0, 2.0 | -1, +19, +8% |
| Guests, with equal shares of steps | 4.0, 4.4, 2.2 | +1, +7, -3% |
| Giving way, with equal shares of steps | 4.1, 3.2, 3.3 | +8, +4, +3% |

On 12 nodes the small jobs hardly waited even before, so those rows show only the cost. In the run with 12.0, a guest lost its nodes just after loading and was never placed again.
A passing fault would do that, because it was forgotten only when a lap was saved. A guest now stays after a fault. That the run had one is inferred, and it was not measured again.

| `bursts`: the small jobs against `train` | 90th percentile | Their median time |
|---|---|---|
| 2M rows on 12 nodes, on a machine of their own: before | 10.3, 13.8, 15.2 | 2.0, 2.3, 3.3 s |
| Guests, with equal shares of steps | 18.1, 13.2, 18.7 | 3.4, 3.2, 4.5 s |
| Giving way, with equal shares of steps | 18.6, 14.2, 19.1 | 3.7, 3.5, 4.7 s |
| 0.8M rows on 6 nodes, side by side on a busy machine: none of the choice | 11.6, 25.4, 25.7 | 1.61, 1.65, 3.04 s |
| Guests, and places by urgency | 10.8, 21.3, 26.4 | 1.68, 1.63, 2.81 s |
| The choice | 8.9, 26.5, 21.7 | 1.38, 1.48, 2.87 s |

**The target of 5 is missed, and no gain in the percentile shows above the noise.** Twelve jobs arrive within a second, and most get one or two nodes, while `train` has as many threads as the whole cluster.

The first guess was to give every job an equal share of the steps. That made bursts slower, as jobs of similar size then all end late. The second and third rows
ran side by side and the first alone, which may explain part of the difference. Giving short jobs several nodes each, in order of urgency, is the next thing to try.

## On an idle machine

These have the script's defaults, which are 4 million rows on 12 nodes. The sharing of nodes was as above.

| | Three runs | Target |
|---|---|---|
| `behind`, shortly before e8ca773f: the worst small job | 2.4, 2.4, 2.1 | 5 |
| The large job | -0.8, +3.9, +11.2% | +10%, met by the median |
| `bursts`, e8ca773f: the 90th percentile | 11.1, 13.2, 11.7 | 5, **missed** |
| The median | 6.6, 7.5, 7.1 | |

We did not try giving short jobs more nodes. In one burst on 6 nodes of a busy machine, `train` needed 6.2 s for the ten small jobs one after another, and the slowest of them took 5.5 s on the cluster.
So most of the ratio there was the queue itself.
