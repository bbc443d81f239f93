# From submission to the first tile

**The problem.** With the new learner, `small` trains in about a second an epoch, and 6 s passed before
its first tile. The learner also needs an order of the classes, which is one more pass over the data.
And nothing had been run at the size of `full`. `rotamax status` now shows when each step of ingest ended.

## Where the time goes

Seconds from submission to the end of each step. The first three columns are from 32-core virtual
machines that ran nothing else, with 24 nodes of 256 MiB and links of 625 Mbit/s. Each is the median of three runs.

| | `small`, 1718f01 | `small`, 3527bc3 | `many`, 1718f01 | An eighth of `full`, 8 machines, one run |
|---|---|---|---|---|
| Parse | 0.33 | 0.34 | 0.42 | 5.9 |
| Catalogue | 0.43 | 0.47 | 0.87 | 9.7 |
| Scatter | 0.81 | 0.85 | 1.66 | 12.7 |
| Assemble | 2.24 | 2.29 | 3.32 | 26.1 |
| Order, beside assembling | 1.53 | 1.68 | 3.76 | 19.5 |
| **First tile** | **3.42** | **3.05** | **4.85** | **42.4** |

The aim for `small` was 3 s, which is narrowly missed. It took 5.9 to 6.0 s at 655cc66 ([retrain.md](retrain.md)).
The last step depends on how many slices the planner cuts. These jobs had 6 epochs, and one of 50 epochs
reached its first tile in 3.8 s.

**The links bind.** A row crosses a link in the shuffle, again for its second copy, and again for each
holder of its slice. By arithmetic, 655cc66 needed about 3.3 s for that with no work at all.

On one machine with 8 threads, `small` is ingested in 1.24 s, with the order. Before the order was added, a busy machine
took 1.1 to 1.3 s for `small`, 0.02 s for WordNet and 0.1 s for places. So the parser was left alone.

## What was changed

| Change | Why, and what it gave |
|---|---|
| **Rows are stored compactly** (`row_coding.rs`). Feature numbers take 2, 3 or 4 bytes, and a row of short decimals takes 2 bytes a value | It loses nothing. A non-zero of `small` falls from 6 bytes to 4, and one of `full` from 8 to at most 5. `synth` writes four decimal places, so this flatters it: tf-idf values with 16 digits stay 4 bytes, and gain only from the feature numbers |
| **Labels are merged as flat lists**, six summaries at a time | With 80,000 classes, merging trees of strings held up the whole cluster. On a busy machine, the step took 1.5 s for `many` before and 0.5 s after |
| Many small ranges are read as one stream, nodes keep more idle connections, tasks share a parsed catalogue, and second copies are spread evenly | TLS handshakes alone were over 6% of the processor time of assembling. These were not timed one by one |
| **Huge pages** for allocations of 4 MiB or more, and prefetching while a large vocabulary is indexed | Page faults were 28% of the processor time on data shaped like `full`. 3.1 million such rows on two nodes of 4 threads reached the first tile in 6.5 s (6.2 to 7.0) against 8.4 (8.1 to 8.5). `small` and `many` did not change |
| One more task on each node, and twice as many reads at once (dropped) | 3.07 s against 3.05 s |

Rounding values to 16 bits at ingest would shrink every data set. It was not built, because `--exact`
jobs share the stored data and need the values as they were given.

## The class order

The first plan was to sample the finished example blocks, and to make the order while the slices
load. But a slice cannot be indexed until the order is known, and once loaded it leaves no memory for
making the order. So the scatter step takes the sample, by row number, and writes it at the end of each
run. The profiles and the order are then made while the example blocks are assembled. This needed no new
rule for lost objects, since runs are already made again. On `small` the order is hidden completely, and on
`many` it adds 0.4 s.

## Refusing a job early

Declared bounds are judged before any file is opened. They are compared with the merged summary, so they
cost good data nothing, and only data that passes one is searched for the line.

Without bounds, 256 windows of the files are sampled. A plain average could refuse a job that fits, for
instance if a few windows fell on a burst of short rows. So the 43 densest windows count as empty,
which gives a lower bound for any data, and about 83% of the truth for even data. Features and classes are
not extrapolated. In the test, 32 GB of text is refused after 0.2 s when streamed and 1.7 s with `--shared`.
Nodes wait 1.5 s before they sample, because exact figures make a more useful refusal.

Compressed files and Parquet cannot be entered at a random byte, so only their size as uploads counts.
A job with little data and very many features is also still refused only once it is parsed.

## An eighth of `full`

50 million rows on 8 machines of 8 cores (AMD EPYC), at 009d0cd, with `benches/machines` (now `benches/cluster`). Traffic went
through tunnels that use the machines' cores. The job took **145 s**: 42 s to the first tile, 16 s for the
first epoch, and 9 to 11 s for each of the others. Top-1 on the test file was 96.2%. Its fingerprint
was not compared with `train`'s.

| On each machine | Measured on the eighth | Expected for `full` |
|---|---|---|
| Text | 5.5 GB | The same |
| Disk beside the text, at the peak of ingest (a job of 2 epochs) | 5.9 GB | The same |
| Stored when the job ends | 5.2 GB | The same |
| Memory during ingest | 2.1 GB | About the same |
| Memory in training | 10.5 GB | Up to the node's 27 GiB, by `plan` |
| The leader's transactions and reports | 450 and 101,000 | |
| An etcd member (the job of 2 epochs) | 4 s of processor, 54 MiB | The list of 7,884 example blocks is one record of 0.75 MB |

One cost grows with the square of the cluster. Every assembling task reads a little from every run, so at
64 machines each node serves about 300,000 reads of a few kilobytes. We expect that to take a few seconds
of processor. It has not been measured.

## A bad day on one machine

`benches/retrain/bad_day.py`, with `small` for 30 epochs, on a busy machine (a load of 60 to 100 on 32 cores). It took
67.9 and 70.2 s, against 49.5 s for one calm run, with `train`'s fingerprint each time. That is **1.4 times**, against a
target of 1.3 plus any time in which data is out of reach.

The lost node and the outage cost about a second each. In both runs no epoch was committed during the
partition's 8 s, although every slice still had a holder. Two of the three nodes that
were cut off follow each other on the hash ring, so they probably had both copies of some class blocks. That was not
confirmed. Without those 7 s the ratio is 1.25. A run on a quiet machine was stopped by its time limit before it ended.

## Bugs found

- With one machine slow and one destroyed, the job failed on a panic in the dialer. It read the clock
  before it took its lock, so another thread could return a connection that was newer than the reading.
  Only nodes with several network threads can meet this (9c92223).
- A job that was admitted, but had an ingest step too large for every node, tried that step for ever.
  It is now refused when its catalogue is made.
- On disks too small even for a job's summaries, starting over reset the count of faults, so the job was
  never refused. Seed 1459 of the simulator found it.
- Several nodes on one machine each listed its `--local-parts`, which was refused as repeated parts.
  They now share them.

## A fault every second

**The problem.** On 1,008 node processes, with one killed or paused about every second, scattering ended at
8.6 s and assembling at 161.6 s, once the faults had stopped. A run (one chunk's rows, sorted by example block)
has a single copy, which a restart deletes. Every step that assembles or profiles reads from every run. Two rules
then made one fault cost the whole shuffle:

- One unreadable run failed the step, which threw away all the sections that it had read. All steps read the
  same runs, so they all failed together.
- No step started unless every run existed at that moment, which was seldom so.

**The change.** A run that is made again has the same bytes, so what a step has read stays valid.

- A step keeps its sections, and asks again each heartbeat for only the missing ones. It fails as before if it
  has read nothing for five failure timeouts.
- The leader tells the running steps where a run has been made again (`Order::RunsMoved`).
- Steps may start while runs are missing, if each of those is already being made again. So new steps
  never take the room that a lost run is waiting for.

This applies only to clusters of more than 128 nodes, which have nodes that do not assemble. In a smaller
cluster the waiting steps could fill the nodes that must make the run again, so a fault there still fails the
steps that are reading. Second copies of the runs, or fsyncing them, were not tried: both would cost every job
that meets no fault, and fsyncing does not help with a pause.

[full.md](full.md) has a run on real machines. The following was **measured in the simulator**, with the story in `crates/sim/tests/stories/churn.rs`:
160 nodes, one of which (never the leader) is killed for 0.5 s or paused for 2 to 4 s every second. The figures
are simulated seconds from admission to the end of ingest, over 20 seeds.

| | Before | After |
|---|---|---|
| No faults | 10.8 to 12.8 | 9.3 to 11.3 |
| A fault every second | 15 seeds had not ended after 300. The other 5 took 159 to 276 | 11.2 to 19.7, median 15.4 |

The gain with no faults is probably because a slow read of an index no longer holds back the reads behind it.
Random faults on 140 nodes (300 seeds) broke no promise.
