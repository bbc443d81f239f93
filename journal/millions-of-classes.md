# Millions of classes

**The problem.** The workload `matching` has a billion listings in three million classes: 93,750 class blocks, 16,667 example blocks, and
1.6 billion tiles an epoch. A tile then has 0.64 rows of its own classes and about four others, so nearly all its cost is fixed. And
whatever one thread does for each class takes seconds.

*Quiet* runs had a 32-core EPYC to themselves. The others shared one at a load of 60 to 200, so only their processor times mean much.
No job of the full size has been run.

## One machine

`train --out` of 20 million titles in 3 million classes, with `--ngrams 2`, quiet. The target was 45 s, and is **missed**.

| Seconds | Whole | Before the first epoch | Epochs 1 to 4 | 5 | 6, with saving |
|---|---|---|---|---|---|
| Release 0.9.0, on another day and with its own terms | 133, 140, 128 | About 50 | 11, 10, 9, 9 | 23 | 21 |
| These changes | 82.1, 62.3, 55.9 | 23.7, 21.6, 12.8 | 6.3, 4.7, 5.0, 5.3 in the last | 13.4, 10.7, 11.6 | 8.7, 7.8, 9.5 |
| With faster counting too, and mass added in batches | 66.5, 52.3 | 23.3, 13.6 | 6.9, 5.1, 4.6, 4.1 in the last | 10.2, 9.8 | 8.7, 7.5 |

The releases did not take turns. The fingerprint of the second row is release 0.10.0's, and its top-1 is 79.6%.

| Change | What was measured of it |
|---|---|
| **The classes are ordered on all threads.** The memory of ordering had been counted once for each thread, though they share the profiles | It had taken over 63 s on one thread of the busy machine |
| **A tile passes over sections of 1,024 rows** that have no hint and no low draw | Choosing rows was 22% of the last epoch |
| **Each 32 peaks have a bound,** so that a tile need not scan them all | Not timed alone. A block of the full job has up to 131,072 peaks |
| **An example block's header is kept beside its buffer.** At the start of a huge page, all headers share a few sets of the cache | Reading it was 2.5% |
| **Measured rows and their losses are prefetched** | Waiting for the losses was 5% |
| Those four together, on a million titles in 150,000 classes | 48.2 processor seconds to 34.2, in one run |
| **From 14,500 blocks fewer held-out rows are measured,** down to 2,048 | With prefetching, epoch 5 costs 6 s more than its neighbours, not 14. This may change bits, but the fit did not move here |
| **One thread writes each file of weights,** while the catalogue is written | Saving takes 2.5 to 3.2 s |
| Mass added in batches (*Collect the mass of short tiles before adding it*) | 127.8 processor seconds against 125.4 without. Quiet, it was within the spread. Reverted |
| Prefetching two tiles ahead (*Prefetch the lists of the next two tiles*) | 127.8 against 125.4. Reverted |

The bounds on the peaks had a bug at first. Removing a block's weakest rows moves the others, and the bounds stayed, so `train` and a cluster
gave different bits. No test had a block that both reached its limit and was scanned in between. Debug builds now check every scan against a plain one.

**What binds now.** A tile takes about 5 µs, and the profile is flat. Every class block still scores every measured row, at about 700 ns each.

**A brand and a price make it another job.** With those columns the same rows took 229 s, of which the first epoch had 78, and top-1 was 75.8%.
We did not find the cause. Every block has weights for the price's bins, which may drown the hints.

## At the full size

To give a lap the full job's length and weights, we cut 1.3 million rows of `matching` in 4,000 classes into 16,625 example blocks. An epoch then took about
12 µs a tile, vectors included. That leaves out the cost of long example blocks, and of handing blocks on. At 18 µs, 1,024 cores would need 27 s an epoch.

An example block's index of vectors had a start for every class, which is 12 MB, or as much as its rows. It now lists only the classes that it has, in 1 MB.

These are seconds for 3 million rows of `matching`, in 2.7 million classes, on four local nodes:

| | Busy, two threads each, before the faster search for neighbours | Quiet, eight threads each |
|---|---|---|
| Merging summaries and numbering | 6 | 4 |
| Ordering the classes | 3 for profiles, 15 for branches, 190 to join them | 59 in all |
| The schedule, and loading | 17 | 7 |

**The join of the order is the longest step on one node.** It compares each class's mean with those of 4,096 blocks, which is 11 billion products of a vector and a block.
The search now keeps only the candidates that can be among the closest, and over half of its time is in the products. It should be spread over
the nodes next, in a second round of branches. It overlaps the assembling of the example blocks, so it costs only what it exceeds that by.

When a job ends, the leader moves its blocks to their copysets with one task for each copy. Over 50,000 such tasks ran in the next half minute. They should go in batches.

## Warm starts

One step made all first weights, with a round trip and a sync for each block, and its message spelt out every block's storage nodes. The leader also
looked up every block of the parent and of the child at every event. Now several steps make up to 384 blocks at a time, and the leader looks only after a loss, or to commit.

On the quiet cluster above, the schedule took 10 s and the first weights 13, where release 0.9.0 had not begun after 380 s with as many classes.
**But that job then made its first weights again four times,** the cluster once did not answer, and no epoch had ended after 130 s. The leader still looked up the parent at every event then.
We have no logs of that run, and two on the busy machine did not show it, so the cause is not proven.
With 94,000 blocks of one class on the busy machine, the first weights took 20.7 s on nodes of two threads before that last fix, and 6.6 s on nodes of six after it.
Each step still reads and matches both catalogues, so a warm start is slower than a cold one.

## Ten million classes

One message lists a model's blocks, at 46 bytes each. Pages would have touched six kinds of message, so the limit rose from 8 MiB to 16. A job of 320,000 labels in blocks of one class
took 14 s for an epoch on four quiet nodes. The next limit is that of the records in etcd, which by the planner's figures leaves room for only one such job, and for no warm start.

## Queries

A node read its whole share of the model for each 2 MiB of rows, on one thread. A batch now grows with the smallest node's memory, up to 32 MiB, and its blocks are shared among the node's
query threads. Further threads and larger tables take only memory that nothing else wants.

| `evaluate` of 20,000 whole listings, 60 MB of weights, four nodes of 4 GiB, in turns | Seconds | The nodes' processor seconds |
|---|---|---|
| Before | 8.5, 7.6, 8.3 | 12.2, 12.0, 11.9 |
| After | 4.2, 4.6, 4.9 | 7.1, 7.3, 7.9 |

The changes were not timed apart, nor with a model larger than a node. No tables are kept between batches, and the client sends its rows to every node itself.

`evaluate` of 100,000 rows from the folder of 3 million classes still takes 204 to 216 processor seconds, against a target of 35. Loading is about 21 of them. The rest is 300 billion scores, whose
exponentials alone would take over 35 s by the figures in [estimated-scoring.md](estimated-scoring.md). So that target needs an estimated sum, and a folder's answers must stay exact.

## The release against 0.10.0, in turns

These are all of the release's changes together, 037e20c0 against 2d054076, with `train --ngrams 2` on an idle AMD EPYC of 32 cores. Each job had one fingerprint in all six runs.
The host kept the old build's runs waiting a little longer: 9 to 37 core-seconds a run, against 1 to 6.

| Job | Seconds before | After | User seconds before | After |
|---|---|---|---|---|
| 20 million listings in 3 million classes, saved | 158.7, 140.1, 133.8 | **51.8, 53.7, 54.9** | 2,617, 2,675, 2,516 | 1,214, 1,304, 1,340 |
| 6 million whole listings in 4,000 classes | 18.6, 15.6, 15.6 | 15.7, 16.7, 15.9 | 362, 377, 371 | 323, 345, 334 |
| 20 million listings in 80,000 classes | 9.8, 9.3, 9.8 | 9.0, 9.8, 9.2 | 239, 225, 239 | 208, 222, 205 |

The first misses its target of 45 s. The other two take a tenth less processor time, and no clearly shorter wall time.

## The order, without one node's search

On 16 machines of 8 cores, `matching:125e6` waited 69 s between assembling and loading: 15 for the branches of the order, **43 for their join,** and 11 for the schedule. None of that shrinks on more machines.
The join sought every class's neighbours among the 4,096 blocks around it. Each branch now does that for its own classes. To see the blocks beside it, it also orders those, by following
only the splits that lead there. So the bits stay the same: the schedule of 10 million rows in 2.8 million classes has the same bytes.

The other design was to seek neighbours only within a class's own branch. It orders nothing twice, but changes the bits, and was not built.

| Seconds, on four local nodes of three threads | Branches | Join | Schedule |
|---|---|---|---|
| Before, at a load of 12 to 30 | 22 | 162 | 7 |
| After, at a load of 120 | 105 | 3 | 7 |

The loads differ too much for the branches' times to be compared. The search took about 210 processor seconds in the second run, which 16 branches of 8 threads share. Three smaller changes were not timed apart:

- The join no longer fetches the profiles. Each branch returns all that it needs.
- A step got further threads only if all its memory was under half of what was free. That left the first run with one. Now only the threads' own memory counts.
- Up to 128 tasks make the profiles, where 32 took 14 s on the 16 machines.

**A warm start with millions of classes now finishes, but is slower than a cold start.** On those four nodes, at a load of 70 to 150, a parent of 2.7 million rows in 2.5 million classes took 89 s to its first tile.
Its child of 3 million rows took 115 s: the schedule took 19 s against 8, and the first weights 19 s, once. Each step that makes first weights fetches the schedule and both catalogues' headers from their
few holders, which on a hundred nodes will probably bind. That was not tried.

**Measured rows.** Each example block had at least one, so the full job would have had 16,667 where 2,048 are wanted. On the 16 machines, with one in each of 2,084 blocks, the epoch that scores them took 63 s and the
next 57, against 47. Now only every eighth block of the full job has one, which gives the same number of rows as there. That changes the bits only from 4,096 example blocks on. Its gain has not been measured.
