# Slow nodes, within the epoch

## The problem

When memory holds the data only once, every lap passes every node. One node of nine that was ten times slow made a job 3.5 to 6 times slower.
The data was never cut again within an epoch, nor after the first. A node's speed was an average over 10 s of its tiles, so it was unknown
before the first cut, and needed 3 s to fall to a third. A node that had been dropped came back with whatever it had cached.

The limit is 9/8 of the calm time, plus the time to notice, one load, and the part of an epoch that is done again.

## How a slow node is found

| Option | Verdict |
|---|---|
| A shorter average of the rows scored | Not built. It says nothing before the first tile, and laps differ too much in their cost for a row |
| A trial of 0.3 s on every node | It [lost on one computer](uneven-machines.md), and costs every calm run |
| **The processor time of the computing threads, divided by the time that passes** | Chosen. It does not depend on the job or the phase, so two heartbeats are enough, and ingest's evidence holds for the first cut |

That share shows a crowded or throttled machine. It does not show a slow processor or link, which the old averages still find. Reading the user's
files is not timed, because a wait for a bucket looks the same. So a node that is slow from the start is found only when it has ended its first piece.

A dropped node has no work to be measured by. We first meant to take it back after a time that doubles. But then a slowdown that moves from node to node keeps
many out, and each trial costs a load. The leader now has such a node spin for 0.25 s, ever more rarely, and takes it back when that goes well.

## When it is dropped

The first design gave the slow node's slice a second replica, and dropped the node between epochs, so that no mass was lost. It was not built: by then nearly
every class block is waiting in the slow node's buffer, and only that node can run them. So it is dropped like a lost one.

Nobody knows how long it will stay slow. It is dropped once the job has lost as much time by it as the load and the repeated work will take, as in the ski-rental problem.
Two things were added after trials:

- The simulator dropped a node of speed 0.55 between epochs, when there is no work to repeat, and so got round the limit on new cuts. The job must now be at under half of its speed.
- On shared machines some node is always slow, and no drop helps. So each drop doubles the wait before the next. That is by argument, and was not measured.

A replica below a quarter of the usual speed is also dropped, between epochs, if its slices have others. Laps avoid it anyway, but the merge waits for its mass.

## Nodes that come and go

A node that joins loads one more replica of an existing run, which disturbs no other. It waits for one review first, so that nodes which come together are placed together.
A cluster that has grown by an eighth may be cut again whatever the backoff. No other cut for speed is made before the last epoch: on 500 machines one made that epoch take 27 to 31 s in place of 18 to 19.
A replica with notice used to be dropped at once, with its mass. It now finishes an epoch that should end within a failure timeout.

## Measured

These are from `benches/cluster/local.py` on a machine with a load of 60 to 90, so they are rough. No idle machine has run them. Every run had `train`'s bits.

| Seconds | Calm | With the fault | Target |
|---|---|---|---|
| 3M listings on nine nodes of 224 MiB: `crawling` | 10.7, 10.8 | 14.9, 13.8 | 1.3 times, **missed in one** |
| `crawling-later` | 10.7, 10.8 | 13.4, 13.3 | 1.3 |
| `crawling`, before ingest ran late steps twice | 9.1 | 17.9, of which 10.2 were ingest | |
| `small` on 24 nodes, with the first form of these changes: `slow-cpu` | 11.0 | 12.1 | 1.1 |
| `reclaim`; without notice | 11.0 | 13.7; 17.1 | 1.25; 1.5, **missed** |

A busy machine flatters these ratios, because the waits are fixed and the calm run is longer. Noticing three silent waves alone takes 3.4 s. With `crawling`, ingest still takes 2 to 3 s longer.

## The second copy

`whole` on 128 machines had epochs of 87, 76 and 51 s, for 22, 22 and 28 s of arithmetic. Its last laps spent 52 to 65 s in queues for hand-offs, behind a few machines whose host took half
of their cores. Which ones changed from phase to phase. Ingest had quarantined seven nodes, and the first cut left them out.

A node had room for 930 example blocks. Two copies need 965 on 121 nodes, and 919 on 127. **So sparing six nodes lost the second copy.** With 1.93 copies a run never reaches the start of the
next but one. Every lap then has 121 hops in place of 61, every node passes on the whole model of 3 GB, and no lap can go round a slow link.

The first cut now takes quarantined nodes if the second copy needs them. We also worked out a ring that has two whole copies but for a few gaps. It balances only if the laps shift
from one holder to the other along each stretch, which leaves about 90 hops and no slack near the gaps, so it was not built.

What else that run showed:

- The merges took 0.9 s at the median and 3.3 to 4.3 s at worst. Three quarters of that went on pulling about 140 MB of mass over the slowest links.
- In the last epoch three unsplit laps had 34 to 39 s of tiles each. No placement can end that epoch sooner.
