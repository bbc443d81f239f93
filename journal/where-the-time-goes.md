# Where the time goes

## The question

`whole` took 320 s on 128 machines, and [we inferred](whole.md) that about half of that is waiting for the slowest machine. No machine's counters were kept. Is it so?
In each phase, what do the machines do until 90% of them have finished, and why are the last ones last? The tail and the exchanges grow with the number of machines, so only the full size can say.

## Release 0.10.0 on 128 machines of 8 cores

This is one run of 037e20c0 on 2 billion rows, with the fingerprint a82c1eefa27a. It took **492 s.** The machines are virtual: their links are tunnels that use their cores, and their hosts were busy.
Making the same 6.5 GB of input took from 14 to 53 s on them, with a median of 20. So this time cannot be compared with the 320 s of other machines.
[`phases.py`](../benches/cluster/README.md#where-the-time-went) made the tables, and its page explains the columns.

**The limit.** These are the seconds that the same work would take if it were spread evenly over 1,024 cores or 128 links, and nothing waited. A link counts with its best three seconds, which averaged 390 MB/s.

|  | Seconds | Computing | All processor time | Links | GB sent by a machine |
| --- | --- | --- | --- | --- | --- |
| Ingest | 277.8 | 46.8 | 88.8 | 57.1 | 22.31 |
| Epochs | 213.8 | 65.9 | 82.3 | 29.4 | 11.49 |
| Whole job | 491.6 | 112.8 | 171.1 | 86.6 | 33.80 |

So the run took **2.9 times the limit of today's work, which is 171 s.** A design that did less has a lower limit, of **about 82 s:** the epochs' 66 s of computing, and 16 s to send the
410 bytes a row that ingest needs at least, beside which the parsing could run. Those bytes are an estimate, from a trial that sent words in place of features. The run sent 1,430.

**The phases.** Times are seconds from the submission. The shares are percent of all 1,024 cores, from the phase's beginning until 90% of its machines had finished.

| Phase | Machines | Began | 50% | 90% | Last | Ended | Tail | A step: 50%, 99% | Computing | In Linux | Network | Disk | Stolen | Idle, with work | Idle, with none | Link, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Parse | 128 | 0.0 | 28.4 | 40.6 | 71.3 | 71.3 | 30.6 | 4.94, 12.08 | 47 | 13 | 0 | 0 | 7 | 6 | 26 | 1 | 1 |
| Count | 125 | 71.3 | 98.5 | 110.8 | 115.6 | 115.6 | 4.8 | 22.79, 40.88 | 7 | 8 | 10 | 1 | 11 | 35 | 28 | 113 | 6 |
| Number | 1 | 115.6 | 119.7 | 119.7 | 119.7 | 119.7 | 0.0 | 4.15, 4.15 | 0 | 0 | 1 | 0 | 1 | 2 | 95 | 0 | 0 |
| Scatter | 128 | 119.7 | 137.1 | 142.7 | 151.7 | 151.7 | 9.0 | 2.60, 7.45 | 27 | 7 | 6 | 0 | 11 | 25 | 23 | 41 | 4 |
| Assemble | 123 | 151.7 | 230.1 | 245.3 | 271.0 | 271.0 | 25.7 | 19.46, 56.51 | 16 | 12 | 14 | 4 | 9 | 33 | 13 | 166 | 16 |
| Load | 121 | 271.0 | 286.8 | 299.2 | 318.2 | 318.2 | 19.0 | 15.42, 39.94 | 33 | 8 | 8 | 0 | 7 | 20 | 24 | 106 | 4 |
| Epoch 1 | 121 | 277.8 | 349.7 | 357.7 | 360.6 | 365.2 | 2.9 | 0.06, 1.12 | 28 | 3 | 5 | 0 | 5 | 25 | 33 | 56 | 1 |
| Epoch 2 | 126 | 365.2 | 434.0 | 436.1 | 437.5 | 440.9 | 1.4 | 0.05, 1.25 | 27 | 2 | 5 | 0 | 6 | 33 | 27 | 51 | 0 |
| Epoch 3 | 127 | 440.9 | 483.1 | 485.2 | 487.1 | 491.6 | 1.9 | 0.10, 2.13 | 52 | 3 | 6 | 0 | 7 | 18 | 14 | 60 | 0 |

Loading overlaps the first epoch. An epoch's step is one stage of a lap. Every lap visits every machine, so the machines finish together, and the tail is in the laps:
half of them had ended after 67, 42 and 36 s of their epochs, 90% after 76, 67 and 42, and the last after 83, 73 and 46.

**Why the last were last.** "Stolen" is the core-seconds that the host withheld during the phase.

| Phase | The last machines, against the median one | Cause |
|---|---|---|
| Parse | The same 48 pieces, with 274, 230 and 156 stolen against 10 | Slower machines, whose files no other can read |
| Count | The same 7 steps, with 166, 133 and 101 stolen against 24 | Slower machines. All steps start at once and take 23 s, so nothing is left to deal out |
| Number | One machine works for 4 s | It is one step |
| Scatter | The two that were last to parse, with 110 and 115 stolen against 14 | Slower machines, which must scatter their own rows |
| Assemble | Two had 246 and 223 stolen against 53. The third was not slow | Slower machines, and waiting for them. Seven were spared, so others' disks filled, and six steps failed |
| Load | They received 4 to 8 GB against 3.6, with 131, 73 and 33 stolen against 13 | More work on slower machines. Most slices were not where their blocks had been assembled |
| Epochs 1 and 2 | Their hand-offs took 1,310 and 1,631 s in all against about 90, with 409 and 339 stolen against about 20 | **One slow hop holds up the whole ring** |
| Epoch 3 | The last three laps ran for 34 to 39 s of the epoch's 51 | More work: a lap is sequential |

## What it says

- **Our guess was wrong.** The tails of ingest and loading add up to 89 s, which is under a fifth. Most of the time goes before the 90%, where only parsing and the last epoch compute for even half of it.
- **Counting and assembling take 164 s, and compute for 7 and 16% of it.** A machine sends 4.5 and 15.8 GB in them, at under half of its link's best rate. They need fewer bytes first.
  In a profile of three machines, Linux had 66 to 69% and 54 to 57% of the busy time there. On the one that we read, about a third of that was making fresh pages.
- **The first two epochs are bound by the slowest hop, and their cores idle for 60% of the time.** A lap has 121 stages on 121 nodes, and a node hands 99% of its class blocks to one successor, however slow that is.
  The median hop took 20 ms for a block of 1 MB, and the worst 340 to 430 ms. Queues reached three or four nodes back. The last laps waited 52 to 65 s to be handed on, and ran for 4 to 6.
- **The slow machines change from phase to phase,** so a verdict from parsing does not last. Three different machines were the worst in parsing, counting and assembling, and two others in the epochs.
- The disks never bound.

## What failed

We gave the job 490 s, and it needed 492. The times are therefore from the job's status, and not from the client. `evaluate` of 100,000 rows through the client had not ended after 45 s, so **this model's accuracy was not measured.**
A rehearsal with the same load on four machines was refused for lack of disk, probably because the weights are reserved for in full on any cluster.

## Release 0.11.0, against 0.10.0 on the same machines

The questions were what [the new counting](counting.md) and shuffle gain on real links, and what binds the job afterwards. We also meant to try example blocks of 60,000 rows in place of 34,000, and **did not.**
**Each figure is one run, and the new build went first,** so a change in the hosts' load cannot be told from a change in the program. Both builds gave the same fingerprint at each size.

| Rows, machines | Build | Parse and count | Scatter and assemble | First tile | Epochs | Whole job, s | GB that a machine sent in ingest |
|---|---|---|---|---|---|---|---|
| 250 million, 16 with AVX2 | 0.10.0 | 57 | 63 | 128 | 33, 29, 26 | 215.8 | 17.6 |
| | ab86394e | 38 | 62 | 107 | 34, 29, 29 | 199.0 | 10.1 |
| 2 billion, 128 | 0.10.0 | 77 | 103 | 189 | 37, 26, 34 | 286.2 | 21.6 |
| | 2d054076 | 53 | 77 | 136 | 55, 38, 37 | **265.3** | 11.4 |

The smaller model, 4fa803f27e1c, has a top-1 of 85.40 and a log-loss of 1.160. The larger is a82c1eefa27a again. **Its accuracy is still not measured,** because `evaluate` through the client had not ended after 90 s.
So 0.10.0 took 286 s here and 492 s above. On these machines, making the input took from 12 to 28 s.

**Ingest takes 0.72 of the time, the epochs 1.33, and the whole job 0.93.** This is 2d054076 on the 128 machines:

|  | Seconds | Computing | All processor time | Links | GB sent by a machine |
| --- | --- | --- | --- | --- | --- |
| Ingest | 136.0 | 40.4 | 70.5 | 42.0 | 11.37 |
| Epochs | 129.1 | 47.6 | 58.1 | 24.2 | 6.55 |
| Whole job | 265.1 | 88.0 | 128.6 | 66.2 | 17.92 |

That is **2.1 times the limit of today's work, which is 129 s,** and 3.7 times that of the best design: 48 s of the epochs' computing, and 24 s to send 410 bytes a row at these links' best of 270 MB/s.

| Phase | Machines | Began | 50% | 90% | Last | Ended | Tail | A step: 50%, 99% | Computing | In Linux | Network | Disk | Stolen | Idle, with work | Idle, with none | Link, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Parse | 128 | 0.0 | 27.8 | 32.2 | 42.1 | 42.1 | 9.9 | 4.00, 7.98 | 40 | 22 | 7 | 0 | 4 | 22 | 5 | 76 | 0 |
| Count | 126 | 42.1 | 48.7 | 50.2 | 52.9 | 52.8 | 2.7 | 5.23, 8.96 | 21 | 14 | 4 | 0 | 5 | 37 | 19 | 49 | 0 |
| Number | 1 | 52.8 | 54.8 | 54.8 | 54.8 | 54.8 | 0.0 | 1.97, 1.97 | 0 | 0 | 1 | 0 | 1 | 4 | 94 | 1 | 1 |
| Scatter | 128 | 54.8 | 65.9 | 67.1 | 74.5 | 74.5 | 7.4 | 1.71, 4.02 | 31 | 8 | 8 | 0 | 7 | 33 | 13 | 33 | 0 |
| Assemble | 127 | 74.5 | 126.7 | 130.4 | 131.8 | 131.8 | 1.4 | 6.93, 15.44 | 35 | 16 | 13 | 1 | 6 | 24 | 6 | 141 | 13 |
| Load | 127 | 131.8 | 139.2 | 142.5 | 184.8 | 184.8 | 42.4 | 7.07, 33.67 | 53 | 16 | 4 | 0 | 4 | 16 | 7 | 37 | 10 |
| Epoch 1 | 126 | 136.0 | 175.4 | 178.0 | 179.0 | 190.6 | 1.0 | 0.08, 3.21 | 39 | 5 | 5 | 0 | 3 | 20 | 28 | 51 | 2 |
| Epoch 2 | 127 | 190.6 | 221.3 | 223.2 | 224.8 | 228.5 | 1.6 | 0.08, 3.03 | 42 | 3 | 6 | 0 | 3 | 25 | 21 | 64 | 0 |
| Epoch 3 | 127 | 228.5 | 255.7 | 257.6 | 260.9 | 265.1 | 3.3 | 0.11, 3.12 | 58 | 3 | 6 | 0 | 3 | 17 | 14 | 55 | 1 |

| Phase | The last machines, against the median one | Cause |
|---|---|---|
| Parse | 130 and 67 stolen against 5, though they parsed only 42 and 39 pieces against 48 | Slower machines. The tail is 10 s, where 0.10.0's was 14 |
| Count, Scatter | The same steps, with 14 to 31 stolen against 2, and then 48 to 68 against 5 | Slower machines, which must still scatter their own rows |
| Assemble | The slow ones took 34 and 41 steps against 55 | The work is spread, and the tail is 1.4 s |
| Load | They received 5 to 8 GB against 2, with 55 to 185 stolen against 5. The last took 53 s, and 0.10.0's took 21 | More work on slower machines |
| Epochs 1 and 2 | One machine's hand-offs took 415 and 747 s in all against 33 and 41. It had 29 and 76 stolen, and resent 14 times as many packets | A slower machine and link, which still ran 3,158 and 2,535 stages against about 2,000 |
| The first commit | The median merge took 1 s, and the last on that same machine 12 | The commit waits for it |

For comparison, these are 0.10.0's phases on the same machines:

| Phase | Machines | Began | 50% | 90% | Last | Ended | Tail | A step: 50%, 99% | Computing | In Linux | Network | Disk | Stolen | Idle, with work | Idle, with none | Link, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Parse | 128 | 0.0 | 24.1 | 31.0 | 45.3 | 45.3 | 14.3 | 4.14, 8.03 | 49 | 18 | 1 | 0 | 3 | 8 | 21 | 1 | 8 |
| Count | 126 | 45.3 | 65.7 | 71.3 | 76.7 | 76.7 | 5.5 | 18.71, 28.72 | 9 | 12 | 15 | 0 | 8 | 37 | 20 | 170 | 4 |
| Number | 1 | 76.7 | 79.4 | 79.4 | 79.4 | 79.4 | 0.0 | 2.68, 2.68 | 0 | 0 | 1 | 0 | 1 | 3 | 95 | 1 | 0 |
| Scatter | 128 | 79.4 | 93.7 | 96.3 | 104.3 | 104.3 | 8.0 | 2.25, 5.23 | 33 | 8 | 8 | 0 | 6 | 29 | 16 | 56 | 3 |
| Assemble | 126 | 104.3 | 174.1 | 178.4 | 182.7 | 182.6 | 4.3 | 17.57, 45.94 | 18 | 15 | 17 | 1 | 7 | 38 | 4 | 208 | 9 |
| Load | 126 | 182.6 | 192.3 | 196.8 | 203.8 | 203.8 | 7.1 | 8.16, 15.61 | 48 | 11 | 7 | 0 | 3 | 19 | 11 | 88 | 6 |
| Epoch 1 | 126 | 189.0 | 221.5 | 222.4 | 223.0 | 226.2 | 0.5 | 0.08, 2.24 | 50 | 5 | 6 | 0 | 3 | 22 | 15 | 67 | 1 |
| Epoch 2 | 126 | 226.2 | 248.9 | 249.5 | 249.9 | 252.1 | 0.3 | 0.10, 2.67 | 62 | 4 | 8 | 0 | 3 | 15 | 7 | 85 | 0 |
| Epoch 3 | 126 | 252.1 | 277.8 | 282.0 | 283.6 | 286.1 | 1.7 | 0.13, 2.95 | 59 | 3 | 6 | 0 | 3 | 12 | 18 | 56 | 0 |

## What stands in the way

- **The epochs were 32 s slower, with no more computing, and we do not know whether the program or the hosts caused that.** One bad machine had the longest hand-offs, and held up the first commit for 11 s. It was given more stages than the median one,
  and three other slow machines fetched 5 to 8 GB to load their slices. Repeat the pair of runs before building on this.
- **Assembling is still the longest phase of ingest, at 57 s.** It sends half the bytes, and computes for 157 core-seconds on the median machine in place of 105. On 16 machines the two cancelled out.
- Parsing and counting take 53 s, and compute for 40 and 21% of it. Linux takes another 22% during parsing.

One fault has gone: 0.10.0 logged a full disk 192 times in this run, and 0.11.0 never.

[runs-at-full-size.md](runs-at-full-size.md) has these tables for release 0.12.0, with three turns.

## The final code on 24 machines

This is the median of [three runs](runs-at-full-size.md#from-a-store-and-back-with-the-writing-shared) of `whole:20e6` with 34e0cf1f, from local disks on machines of 4 cores. The full size was not run again.

|  | Seconds | Computing | All processor time | Links | GB sent by a machine |
| --- | --- | --- | --- | --- | --- |
| Ingest | 15.6 | 4.4 | 7.2 | 5.7 | 0.61 |
| Epochs | 31.8 | 16.6 | 23.7 | 19.1 | 2.07 |
| Whole job | 47.5 | 20.9 | 30.9 | 24.8 | 2.69 |

| Phase | Machines | Began | 50% | 90% | Last | Ended | Tail | A step: 50%, 99% | Computing | In Linux | Network | Disk | Stolen | Idle, with work | Idle, with none | Link, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Parse | 24 | 0.0 | 3.7 | 4.7 | 6.0 | 6.0 | 1.4 | 0.85, 2.66 | 40 | 16 | 8 | 0 | 2 | 23 | 11 | 29 | 4 |
| Count | 24 | 6.0 | 6.6 | 6.7 | 7.0 | 7.0 | 0.3 | 0.46, 0.71 | 20 | 5 | 3 | 0 | 1 | 31 | 41 | 4 | 0 |
| Number | 1 | 7.0 | 8.0 | 8.0 | 8.0 | 7.9 | 0.0 | 0.98, 0.98 | 7 | 2 | 5 | 0 | 1 | 17 | 69 | 5 | 0 |
| Scatter | 24 | 7.9 | 9.5 | 9.8 | 9.9 | 9.8 | 0.1 | 0.42, 1.17 | 31 | 7 | 19 | 0 | 3 | 28 | 11 | 75 | 1 |
| Assemble | 24 | 9.8 | 13.5 | 13.7 | 13.7 | 13.6 | 0.0 | 0.37, 1.05 | 37 | 7 | 18 | 1 | 4 | 26 | 7 | 82 | 13 |
| Load | 23 | 13.6 | 15.9 | 16.0 | 16.0 | 16.0 | 0.0 | 0.23, 0.35 | 11 | 1 | 3 | 0 | 1 | 12 | 72 | 5 | 1 |
| Epoch 1 | 23 | 15.6 | 23.8 | 25.1 | 25.2 | 25.4 | 0.1 | 0.18, 3.10 | 49 | 5 | 11 | 0 | 4 | 9 | 21 | 45 | 4 |
| Epoch 2 | 24 | 25.4 | 31.7 | 32.0 | 32.1 | 32.5 | 0.0 | 0.30, 1.66 | 57 | 8 | 17 | 0 | 6 | 8 | 4 | 83 | 5 |
| Epoch 3 | 24 | 32.5 | 40.0 | 40.2 | 40.3 | 40.6 | 0.1 | 0.39, 2.00 | 56 | 9 | 15 | 0 | 3 | 13 | 4 | 67 | 5 |

That is **1.5 times the limit of 31 s.** No phase has a tail of over 1.4 s. The later epochs compute for 56% of the cores' time, and Linux and the tunnels take another quarter.
Ingest takes 16 s for 7 s of processor time, because its phases still wait for each other.
