# The retrain on one machine

`python3 benches/retrain` trains `small` for 6 epochs on 24 nodes of 256 MiB, with TLS and links capped at
625 Mbit/s, and checks the fingerprint against `train`'s. Every run below that finished had the right one.

The figures come from three virtual machines of 32 cores that ran nothing else: **A** and **B** at 75688e3, and
**C** at 80f0fd1. Later changes to the leader (`scale.md`) were not timed here. The hosts had other tenants, and
the job is bound by a cache that it shares with them: undisturbed, it took from 63.7 to 75.7 s. So each ratio is
within one machine, and one that rests on a single run may be out by a tenth.

## The targets

| What | Target | Measured | Runs | |
|---|---|---|---|---|
| An epoch against `train` on 24 threads | 1.25× | median 1.23×, from 1.11× to 1.38× | 5 | **missed in 2 of 5**, the quietest machine's included |
| From submission to the first tile | one epoch | 7.4 to 8.2 s, at most 0.8 of an epoch | 5 | met |
| One node 3× slow in CPU | 1.15× | 1.10× | 1 | met |
| One node 3× slow in its link | 1.15× | 1.07× | 1 | met |
| A different node 3× slow every 3 s | 1.3× | 1.17× | 1 | met |
| One node killed mid-epoch | 9.9 s more | 3.7 s; 6.0 s while serving queries | 2 | met |
| The leader killed mid-epoch | 9.9 s more | 5.0 s | 1 | met |
| A node killed and restarted twice in every epoch | 2× | 1.30× | 1 | met |
| Three jobs together, against their sum | 1.1× | 0.85× | 1 | met |
| Single-row queries during training | none wrong, none over 5 s | p50 16 to 17 ms, p99 28 ms, worst 98 ms | 2 | met |
| The same, as a node is killed | | p50 11 ms, p99 24 ms, worst 27 ms | 1 | met |
| The same, as a node hangs | | p50 11 ms, p99 217 ms, worst 217 ms | 1 | met |

Queries while the leader is killed were measured only on a reduced job (`queries.md`).

### The miss: an epoch against `train`

| Machine | `train`, s | Cluster, s | Ratio | Arithmetic | Waiting | Tail | Commit | Whole job, s |
|---|---|---|---|---|---|---|---|---|
| A | 7.05 | 9.72 | **1.38** | 8.24 | 0.02 | 1.10 | 0.34 | 65.9 |
| B | 8.82 | 10.45 | 1.19 | 8.83 | 0.09 | 1.20 | 0.34 | 71.4 |
| C | 8.45 | 11.27 | **1.33** | 9.76 | 0.00 | 1.20 | 0.31 | 75.7 |
| C | | 10.43 | 1.23 | 8.84 | 0.09 | 1.15 | 0.35 | 70.9 |
| C | | 9.37 | 1.11 | 7.67 | 0.48 | 0.88 | 0.32 | 63.7 |

`train` ran once on each machine, so the ratio also carries the host's drift. A was the steadiest, and we count
the target as not met. What does not drift is 1.4 to 1.7 s an epoch outside the arithmetic, about a fifth of
`train`'s epoch: rings draining, packing and unpacking at each hop (which the leader counts as waiting or tail), and
a commit that is 0.13 s without the cap. That uses nearly all the allowance. On A the arithmetic itself also took
17% longer than `train`'s whole epoch, and **we have not found out why**.

## The baseline

The tag `baseline` is a33456c, the first commit at which the benchmark passed. On C, taking turns with 80f0fd1:

| | Submission to last commit, s | An epoch, s | `train`'s epoch, s | A link, MB an epoch | Peak, MiB |
|---|---|---|---|---|---|
| `baseline` | 130.5, 124.6, 128.1 | 20.2, 19.2, 20.0 | 12.7 | 368 | 233 |
| 80f0fd1 | 75.7, 70.9, 63.7 | 11.3, 10.4, 9.4 | 8.5 | 95 | 220 |

The medians differ by **1.8×**, and the pairs by 1.72, 1.76 and 2.01. The host grew quieter as they ran, and in the last
pair it took much more time from the baseline. On another machine and without the cap, the baseline took 91.8 s in
one run (epochs of 13.8 to 15.1 s; `train`'s 13.7 to 15.3). What changed in between, not timed one by one here:

- Weights lie on a grid, and pack to a quarter (e8dbb6f, `grid.md`).
- The kernel reads them as 16-bit counts (69eaf43). **We had expected links to bind this job; cache misses on
  weights did.** This is most of the gain: arithmetic fell from 16 s an epoch to 9.
- A ring has 3.5 laps in flight for each member rather than 2.5, and a batch is a twelfth of an epoch rather than an
  eighth. In a throwaway queueing model of 6 members and 62 laps, an epoch took 1.147, 1.094, 1.091, 1.048 and 1.024
  times the ideal at 1.5, 2, 2.5, 3 and 4 laps a member. Serving the block with most work left first gained about 2%
  in that model, and was not built.

## One ring against several

On A, one run each (`--submit "--shared --rings 1"`):

| | Job, s | First tile, s | An epoch, s | Tail, s | Commit, s | A link, MB an epoch | Peak, MiB |
|---|---|---|---|---|---|---|---|
| Four rings of 6, the default | 65.9 | 7.4 | 9.72 | 1.10 | 0.34 | 94 | 220 |
| One ring of 24 | 64.0 | 4.0 | 9.95 | 1.57 | 0.07 | 372 | 103 |

Since blocks became small, it is a tie: one ring loads a quarter of the data, and several have slightly shorter
epochs. Several stay the default. They use a quarter of the link, and a fault or a slow node touches one ring in four.

## Stragglers

75688e3 has all three designs, chosen by `ROTAMAX_STRAGGLERS=queue` or `hop`; the next commit takes those two out.
Times are against the undisturbed default on the same machine, one run each.

| | One node slow all along | A different one every 3 s |
|---|---|---|
| The lap queue alone (B) | 1.18× (84.6 s) | 1.17× (83.4 s) |
| **The queue, and re-cutting between epochs** (A) | 1.10× (72.4 s) | 1.17× (76.9 s) |
| Hopping to the least busy holder of the next slice (B) | did not finish | did not finish |

With the queue alone, a slow node holds back its five ring mates in every epoch, and the target is missed.
Re-cutting made three rings of 8 after the first epoch, and gave the slow node 18 example blocks against its mates' 58.
It does nothing for slowness that moves: it cut twice, each time for a node that had recovered, to no visible gain or loss.
A slow link needed neither, since 95 MB an epoch fits in 208 Mbit/s; two thirds of its cost was in loading.

**Hopping lost to a stall, not to a timing.** All four runs on `small` (these two, an undisturbed one and one meant to kill a
node) were stopped at 125 s, having used the CPU time of about one epoch. A reduced job (1M rows, 4,096 classes, 24 nodes)
finishes with the right fingerprint. The cause is not established. We suspect deadlock: a ring is safe because it has fewer laps
than buffers, but with hopping the laps of all rings can fill one short cycle. So its speed is unknown. We did not pursue
it, as it puts all rings' mass in one batch, and any failure then loses everybody's open laps.

Two cautions. The slow node shares a core with two busy loops and with its own other threads: its busiest thread ran for only
0.19 of the time that it wanted to in the first epoch, loading included, and the leader put its pace at about 0.31. And on one machine
idle nodes leave their cache to the others, which flatters every figure here and in the next section.

## Failures

On A, against 65.9 s:

- **A worker killed** in the third epoch: 69.6 s. Its five ring mates cannot hold the data, and idle until the epoch ends; then
  23 nodes are cut into three rings. That epoch and the next each took about 1.6 s longer. On B, under queries: 77.4 s against 71.4.
- **The leader killed:** 70.9 s, nearly all of the cost in that epoch, as every ring's open batches are run again. A leader whose
  port refuses connections is replaced at once (e746452); one that hangs costs its lease too, and was not timed.
- **Twelve kills and restarts,** one of them the leader's: 85.9 s, about 1.7 s each.
- **Three jobs:** 168.3 s. It is less than three times one, largely because their loading overlaps.

A job's own report forgets what an earlier leader timed: it then has no time to the first tile, and the interrupted epoch
counts only from the take-over (7.3 s where the log shows 14.4). The totals above are timed from outside.
