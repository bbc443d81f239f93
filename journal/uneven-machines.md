# Machines that are not alike

## The problem

On 50 separate machines a quarter of every epoch was waiting, and on 197 the first epoch was the worst
(`scale.md`). We had blamed links and the tail. Then we looked at one ring of 12 one-core virtual machines, all
with the same model of processor: 12M rows, 100,000 features, 2,880 classes. The kernel on one member counted a third
of its time as idle. `cluster status --json` now gives each node's pace, and it showed why:

| | Slowest | Median | Fastest |
|---|---|---|---|
| 10¹⁰ weights a second, first epoch | 0.68 | 1.44 | 1.76 |
| Third epoch | 0.53 | 1.23 | 1.55 |

Paces differ by **three times**, presumably with what each machine's neighbours do to its cache and core. Much of the
difference lasts: the same two nodes were slowest in every run for a quarter of an hour. On top of it, each node
drifts by about a fifth within seconds. A ring goes at its slowest member's pace, and the longer the ring, the
surer it is to have a slow one.

## A trial before the first cut (chosen)

Slices were cut by pace only after the first epoch, which is a third of `fleet`. Now each node runs the job's own
tiles on a real example block for 0.3 s before any slice is cut (d2708ec). Taking turns on those 12 machines:

| | First epoch, s | Second, s | Submission to the end, s |
|---|---|---|---|
| Without | 18.2, 18.6 | 15.5, 15.7 | 57.5, 57.6 |
| With | 15.3, 14.0 | 17.4, 14.4 | 59.0, 51.7 |

The first epoch gains a fifth. The first run with it lost that again, to a slow ingest and a bad second epoch: drift
is as large as the gain in a single run. A job whose epochs should take under 3 s has no trial.

**It lost on one computer.** Among 24 processes, 0.3 s shows only which processor each was given, and `small` was cut by
that noise and took 5 s longer. Nodes that all share one address now have no trial (b008db9).

We did not use the speed of ingest as a free substitute. A node runs two of its steps at once, and parsing does not
depend on the cache as tiles do.

No cut can follow the drift. That takes braids, in which a block goes to the least busy holder of the next slice (`retrain.md`).

## A thin first wave (kept, on weak evidence)

On 1,000 machines a ring's whole share of `fleet`'s laps fits in its window, so the queue was empty at once and a slow
ring could give nothing back. Such a ring now starts with just enough laps to keep its threads busy, and is filled
half a lap later (a99d655). Two rings of 6, 30 laps, one node 3× slow, one run each: the three epochs took 28.1 s
without it and 27.4 s with it. That is within the noise; with two rings and 15 laps each there is little to move.

## Loading slices

Every ring has a member that loads the same example blocks, and they all read them in the same order, from the three
nodes that one assembler had saved them to. At any moment about 30 of 197 nodes were serving. **We had put the 13 to
20 s down to the links' speed.** Members now start at different places, and a large cluster spreads the blocks over
all its nodes (2e52960). On 200 machines, loading then took 7 to 10 s, the trial included.
