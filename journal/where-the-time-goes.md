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
