# The retrain on one machine

`python3 benches/retrain` trains `small` for 6 epochs on 24 nodes of 256 MiB, with TLS and links capped at
625 Mbit/s, and checks the fingerprint against `train`'s. Every run below that finished had the right one.

The figures come from virtual machines of 32 cores that ran nothing else: **A** and **B** at 75688e3, **C** at 80f0fd1,
and, with braids, **D** at d80cd65, **E** at 956fc32, **F** at 9babeb6 and **G** at 4ecec93. Their hosts had other tenants, and
the job is bound by a cache that it shares with them: `train`'s epoch took from 4.8 to 7.7 s on D to G. So each run is set
against the last undisturbed one on its machine, and a single ratio may be out by a tenth.

## The targets

Every run on D to G with default settings is here.

| What | Target | Measured | |
|---|---|---|---|
| From submission to the last commit | | 58.4, 60.7, 59.1, 59.6, 54.3, 54.7, 52.5, 53.5 s | |
| An epoch against `train` on 24 threads | 1.25× | 1.20× to 1.63×, median 1.26× | **missed in 5 of 8** |
| From submission to the first tile | one epoch | 5.9 to 6.3 s, at most 0.8 of an epoch | met |
| One node 3× slow in CPU | 1.15× | 1.08×, 1.19×, 1.14× | **missed in 1 of 3** |
| One node 3× slow in its link | 1.15× | 1.15×, over half of it in loading | just met |
| A different node 3× slow every 3 s | 1.3× | 1.06×, 0.97×, 1.06× | met |
| One node killed mid-epoch | 9 s more | 1.3, 1.6, 6.9 s | met |
| The leader killed mid-epoch | 9 s more | 0.3, 2.8 s | met |
| A node killed and restarted twice in every epoch | 2× | 1.62×, 1.67× | met |
| Three jobs together, against their sum | 1.1× | 0.96× | met |
| Single-row queries during training | none wrong, none over 5 s | p50 14 ms, p99 42 ms, worst 76 ms | met |
| The same, as a node hangs | | p50 9 ms, p99 214 ms, worst 220 ms | met |

The 1.19× came while the host was withholding cores, and the 0.97× is against such a run. Queries as a node is killed were timed
only before braids (p50 11 ms, p99 24 ms), and as the leader is killed only on a reduced job (`queries.md`).

### The miss: an epoch against `train`

On D to G, `train` ran just before each row's job. On C it ran once.

| Machine | `train`, s | Cluster, s | Ratio | Arithmetic | Waiting and tail | Commit | Whole job, s |
|---|---|---|---|---|---|---|---|
| A | 7.05 | 9.72 | **1.38** | 8.24 | 1.12 | 0.34 | 65.9 |
| B | 8.82 | 10.45 | 1.19 | 8.83 | 1.29 | 0.34 | 71.4 |
| C | 8.45 | 11.27 | **1.33** | 9.76 | 1.20 | 0.31 | 75.7 |
| C | | 10.43 | 1.23 | 8.84 | 1.24 | 0.35 | 70.9 |
| C | | 9.37 | 1.11 | 7.67 | 1.36 | 0.32 | 63.7 |
| D | 7.23 | 8.65 | 1.20 | 7.19 | 1.13 | 0.33 | 58.4 |
| E | 7.27 | 9.06 | 1.25 | 7.73 | 0.97 | 0.36 | 60.7 |
| E | 6.93 | 8.80 | **1.27** | 7.34 | 1.11 | 0.35 | 59.1 |
| F | 7.23 | 8.86 | 1.23 | 7.45 | 1.07 | 0.34 | 59.6 |
| F | 6.35 | 7.99 | **1.26** | 6.62 | 1.02 | 0.35 | 54.3 |
| G | 4.95 | 8.05 | **1.63** | 6.72 | 0.99 | 0.34 | 54.7 |
| G | 5.65 | 7.70 | **1.36** | 6.30 | 1.08 | 0.32 | 52.5 |
| G | 5.35 | 7.87 | **1.47** | 6.42 | 1.12 | 0.33 | 53.5 |

The quieter the host, the worse the ratio, so the target is **not met**. About 1.4 s an epoch lies outside the arithmetic, which
alone is more than the allowance once `train` takes under 5.6 s. And the arithmetic, which matches `train`'s on a busy host,
takes 12% to 36% longer on a quiet one.

To see why, we logged the times of every visit, on two more machines with jobs of 3 epochs. `train` took about 6.0 s on the first,
and plain rings 8.9:

| Part of an epoch | Then, s | What was done |
|---|---|---|
| Tiles | 7.0 | Not explained in full: see below |
| The tile thread waiting for a processor | 0.23 | Each visit woke a thread of a pool. Now one thread goes from visit to visit (0342b5b), and waits 0.04 to 0.09 s. Arithmetic, this wait included, fell 4% to 5% on both machines |
| Unpacking, narrowing, widening, packing, a lap's digest | 0.45 | Counts are packed directly, to the same bytes (de1b6cc). By itself a hop's repacking takes 1.07 ms, not 2.1 |
| Members idle | 0.5 to 0.8 | Braids, below |
| From the last tile to the next epoch's first | 0.5 | Nothing. About 0.35 s is the merge, in which each node reads some 12 MB of mass over its link. Adding up early batches beforehand might save 0.1 s |

**Wrong guesses about the tiles.** Each was tried once or twice.

- *`train`'s threads share one copy of the data.* No: 24 processes of one thread did an epoch's work in 5.1 s, and 4 of six in 5.6,
  where one of 24 took 5.1 to 6.9 in six runs. The cluster's arithmetic took 6.3 and 6.6 there.
- *Huge pages.* Both use the same buffers, and rounding them up to whole pages helped neither.
- *Example blocks push the weights out of the cache.* Non-temporal prefetches of them made `train` 3% to 7% slower.
- *Idle virtual processors fall asleep and are moved.* Keeping all 32 spinning gained nothing.

What is left is a cold block at every hop, and the cache and cores that TLS and copying take from the tiles. These machines
have no hardware counters, and **we have not told the two apart**.

## The baseline

The tag `baseline` is a33456c, the first commit at which the benchmark passed. On G, taking turns with 4ecec93:

| | Submission to last commit, s | First tile, s | An epoch, s | `train`'s epoch, s | A link, MB an epoch | Peak, MiB |
|---|---|---|---|---|---|---|
| `baseline` | 112.5, 106.6, 101.9 | 8.4, 7.4, 8.0 | 17.3, 16.5, 15.5 | 11.1 | 374 | 247 |
| 4ecec93 | 54.7, 52.5, 53.5 | 6.0, 5.9, 6.0 | 8.1, 7.7, 7.9 | 5.3 | 112 | 221 |

The medians differ by **2.0×**, and the pairs by 2.06, 2.03 and 1.90. After the release check's fixes we took turns again, on another machine:

| | Submission to last commit, s | First tile, s | An epoch, s | `train`'s epoch, s | A link, MB an epoch | Peak, MiB |
|---|---|---|---|---|---|---|
| `baseline` | 101.5, 110.5, 105.2 | 8.5, 7.6, 8.1 | 15.5, 17.1, 16.0 | 10.9 | 370 | 234 |
| 7c1c761 | 52.4, 54.6, 57.7 | 5.7, 5.9, 6.2 | 7.7, 8.1, 8.5 | 5.9 | 109 | 224 |

That is **1.9×**, and 1.94, 2.03 and 1.82 by pairs. Its epochs took 1.32, 1.37 and 1.45 times `train`'s, which ran once: three more misses.

Earlier, on C, the baseline took 130.5, 124.6 and 128.1 s
against 80f0fd1's 75.7, 70.9 and 63.7, which is 1.8×. What changed in between, not timed one by one here:

- Weights lie on a grid, and pack to a quarter (e8dbb6f, `grid.md`).
- The kernel reads them as 16-bit counts (69eaf43). **We had expected links to bind this job; cache misses on
  weights did.** This is most of the gain: arithmetic fell from 16 s an epoch to 9.
- A ring has 3.5 laps in flight for each member rather than 2.5. In a throwaway queueing model of 6 members and 62 laps, an epoch
  took 1.147, 1.094, 1.091, 1.048 and 1.024 times the ideal at 1.5, 2, 2.5, 3 and 4 laps a member.
- Braids, the changes in the table above, and slices that load from every holder at once (2e52960).

Of the 6 s to the first tile, 1.4 are parsing and scattering, 2.0 assembling, and the rest loading slices, which the link's cap
holds to 2 s at least.

## One ring against several

On A, one run each (`--submit "--shared --rings 1"`):

| | Job, s | First tile, s | An epoch, s | Tail, s | Commit, s | A link, MB an epoch | Peak, MiB |
|---|---|---|---|---|---|---|---|
| Four rings of 6, the default | 65.9 | 7.4 | 9.72 | 1.10 | 0.34 | 94 | 220 |
| One ring of 24 | 64.0 | 4.0 | 9.95 | 1.57 | 0.07 | 372 | 103 |

Since blocks became small, it was a tie: one ring loads a quarter of the data, and several have slightly shorter
epochs. Several stayed the default. They use a quarter of the link, and only they can be braided.

## Stragglers, and braids

**The tail was not a drain.** We had meant to serve the block with most work left first. But in a queueing model a first-come
ring took only 1.01 times its busiest member's work, with 6 members or with 20, and priorities gained about 1% at best. The logs agreed:
one epoch's laps took 8.40 s, and its members were busy for 6.53 to 8.19 s. Equal cores differ from second to second, and a ring
goes at its slowest member's pace. So every node is a straggler now and then, and no cut can follow that.

Three designs were built. 75688e3 has the first two, chosen by `ROTAMAX_STRAGGLERS=queue`, and they ran once each:

| | One node slow all along | A different one every 3 s |
|---|---|---|
| The lap queue alone (B) | 1.18× (84.6 s) | 1.17× (83.4 s) |
| The queue, and re-cutting between epochs (A) | 1.10× (72.4 s) | 1.17× (76.9 s) |

The third lets a block hop to the least busy holder of the next slice. **At 75688e3 it deadlocked** on `small`, four times in four,
and we wrongly gave it up. A block chose a holder and then queued for its room, holding the sender's link, and any number of laps
could have one home. So a few full members could wait on one another while the rest had room. With those rules put back, the
story `a_crowded_braid_keeps_moving` hangs. Now a block waits only for its home, and fewer laps start at a member than it has
buffers. Either rule alone passes that story; the argument that both together suffice is in `plan/braid.rs`.

Up to four rings are joined into such a **braid** (29734d7), and slices are still cut again between epochs. `--rings 4` gives plain
rings. Seconds for the job, each pair on one machine and back to back, but for D's:

| | Undisturbed (D, E, F) | One node slow (E, F) | A different one every 3 s (E) |
|---|---|---|---|
| Plain rings | 59.0, 68.7, 63.4 | 69.3, 69.1 | 65.3 |
| **A braid** | 58.4, 60.7, 59.6 | 72.5, 68.0 | 58.7 |

The host's drift is in these, both ways. Waiting and tail drift less: undisturbed, 1.70, 1.21 and 1.65 s an epoch against 1.13, 0.97
and 1.07, and with roaming slowness 3.15 against 1.50. For a node that is always slow it is a tie, since cutting again answers that as well.
Braids are the default. They matter more on separate machines (`scale.md`). In the model, with 20 slices and speeds that differ by a fifth,
an epoch took 1.57, 1.39, 1.32 and 1.23 times the ideal with 1, 2, 4 and 8 strands.

**The price** is that one fault stops every strand, so braids are made smaller after faults. Even so, twelve kills and restarts now take
94.4 and 90.8 s, where plain rings took 85.9 s (1.30×) on a slower machine. Taking turns on one machine at 7be4d31, the default took
86.7, 89.4 and 92.9 s, and `--rings 4` took 85.3, 75.1 and 69.5: **the default is 1.19× slower under such churn**. Where nodes die every few seconds, give `--rings`.
Braids themselves should be gone after the third fault, so they may not be the whole cause. The default's links carried 165 MB an epoch against 120, as
three rings of 8 would. We suspect that a broken braid is cut at once for the nodes that are left, and that loading other slices costs more than
waiting for a restart. That has not been tested.

Two cautions. The slow node shares a core with two busy loops and with its own other threads, and got 0.27 to 0.30 of it. And on one machine
idle nodes leave their cache to the others, which flatters every figure here and in the next section.

## Failures

The totals in the first table drift with the host. The epoch in which a fault falls, against the one before it, is steadier:

- **A worker killed:** 3.0, 3.3 and 4.3 s longer. The braid's open batches are run again, and the other 23 nodes are cut at once into
  a braid of 2 × 8 and a ring of 7. Plain rings lost 1.6 s in that epoch, and as much in the next.
- **The leader killed:** 4.7 and 4.3 s longer. A leader whose port refuses connections is replaced at once (e746452); one that hangs
  costs its lease too, and was not timed.
- **A worker that hangs:** 7.1 s longer, once.

A job's report used to forget what an earlier leader had timed. The time to the first tile is now in etcd, and nodes tell a new leader
how long they have been on the epoch (d80cd65). If the leader changes before the first tile, that time is still unknown.
