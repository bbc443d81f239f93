# The speed of a run

## The question

Where does the time go when the brief's job runs by `run` on 256 cores, from a bucket and back, and what can that store deliver and take?
One machine cannot say, because its links and its store cost nothing. And do the changes to ingest also help `whole`, from local disks?

The job is 400 million listings in 80,000 classes with `--ngrams 2`, which is 42 GB in 1,024 files. It ran on 64 virtual machines of 4 cores, each with four nodes of one thread and 1 GiB.
The store was MinIO without parity, in the memory of eight more. The links are tunnels that use the machines' cores. We had three sets of machines: before, halfway and after.
Every run gave 0fb46b90ca4a on every node. [`benches/cluster`](../benches/cluster/README.md#from-a-bucket-to-a-bucket) has the commands, and explains the tables.

## The result

These ran on the last set, and the first two rows in turns. A time is from the start of the commands to the last exit.

| Run | Seconds | Target |
|---|---|---|
| ec37ec3a | 81.6, 71.1, 75.5 | Twice the limit of 47: met, at 1.5 to 1.7 |
| 0.12.0 | 151.8, 162.0, 162.4 | The first row at 0.45 of this: **missed**, at 0.54, 0.44 and 0.46 |
| A third of the machines and the leader's are replaced, 3 s into the second epoch | 146.1, 137.5, 138.8 | 1.5 times the first row: **missed**, at 1.8 |
| One node of four threads on each machine | 61.1 | |
| 1,024 nodes of 448 MiB on the same cores | 138.6 | |

0.12.0 had taken 262 s on other machines, where it lost its leader twice. So only runs on one set can be compared closely.

## The limit

With plain `curl` and two requests under way on each machine, half of the machines had their files after 18 s on the first set, and the last after 24. On the last set that was 21 and 29.
64 MiB from each machine went up in 3 to 4 s.

| Part | Before | After | How it is counted |
|---|---|---|---|
| Reading | 18 | 21 | The median machine's download. Parsing fits inside it |
| The rest of ingest | 11 | 8 | All processor time from then on, spread over the 256 cores |
| Epochs | 25 | 16 | The same |
| Writing | 3 | 2 | What is left to write, at the store's rate |
| In all | 57 | 47 | |

So the limit is that of the work as it is now done, and it fell with that work. With 0.12.0, one machine trained the job in 3,600 processor seconds, which would be 14 s on these cores, reading included.

## Before: e654b276

|  | Seconds | Computing | All processor time | Links | GB sent by a machine |
| --- | --- | --- | --- | --- | --- |
| Meeting | 5.0 | 0.0 | 0.1 | 0.0 | 0.00 |
| Ingest | 68.7 | 9.3 | 17.4 | 11.8 | 1.53 |
| Epochs | 43.1 | 15.3 | 25.1 | 25.9 | 3.37 |
| Writing | 17.9 | 0.2 | 0.9 | 1.2 | 0.15 |
| Whole run | 134.7 | 24.8 | 43.5 | 38.9 | 5.06 |

| Phase | Machines | Began | 50% | 90% | Last | Ended | Tail | A step: 50%, 99% | Computing | In Linux | Network | Disk | Stolen | Idle, with work | Idle, with none | Link, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Meet | 64 | 0.0 | 2.6 | 2.9 | 2.9 | 5.0 | 0.0 | 0.00, 0.00 | 0 | 0 | 2 | 0 | 1 | 0 | 97 | 0 | 1 |
| ListParts | 1 | 5.0 | 9.6 | 9.6 | 9.6 | 9.6 | 0.0 | 4.60, 4.60 | 0 | 0 | 1 | 0 | 1 | 2 | 96 | 0 | 0 |
| Parse | 64 | 9.6 | 46.5 | 47.4 | 53.1 | 53.1 | 5.7 | 3.32, 6.97 | 8 | 2 | 4 | 0 | 3 | 79 | 3 | 0 | 0 |
| Regroup | 64 | 53.1 | 64.1 | 65.7 | 66.5 | 66.5 | 0.8 | 0.77, 2.73 | 14 | 7 | 16 | 0 | 6 | 35 | 23 | 73 | 0 |
| CountTerms | 64 | 54.1 | 55.8 | 56.1 | 56.3 | 56.3 | 0.3 | 1.03, 1.83 | 21 | 7 | 16 | 0 | 6 | 26 | 24 | 87 | 0 |
| NumberFeatures | 1 | 56.6 | 57.1 | 57.1 | 57.1 | 57.1 | 0.0 | 0.51, 0.51 | 2 | 1 | 3 | 0 | 2 | 8 | 84 | 6 | 0 |
| Scatter | 64 | 57.1 | 59.2 | 59.9 | 62.6 | 62.6 | 2.7 | 0.27, 0.72 | 33 | 10 | 19 | 0 | 7 | 27 | 3 | 60 | 0 |
| Assemble | 64 | 65.4 | 72.8 | 73.1 | 73.3 | 73.3 | 0.3 | 0.80, 1.59 | 54 | 16 | 15 | 0 | 7 | 4 | 4 | 75 | 7 |
| Load | 64 | 73.7 | 74.6 | 75.4 | 78.2 | 78.2 | 2.8 | 0.92, 3.18 | 52 | 10 | 12 | 0 | 5 | 19 | 2 | 55 | 4 |
| Epoch 1 | 64 | 73.7 | 86.9 | 88.3 | 88.3 | 88.3 | 0.0 | 0.01, 0.49 | 35 | 8 | 14 | 0 | 5 | 23 | 15 | 72 | 2 |
| Epoch 2 | 64 | 88.3 | 103.8 | 103.8 | 103.8 | 103.8 | 0.0 | 0.01, 0.61 | 34 | 8 | 15 | 0 | 5 | 20 | 17 | 79 | 2 |
| Epoch 3 | 64 | 103.8 | 114.8 | 115.6 | 115.8 | 116.8 | 0.1 | 0.01, 0.58 | 40 | 9 | 17 | 0 | 5 | 18 | 11 | 89 | 2 |
| Write and exit | 64 | 116.8 | 134.5 | 134.6 | 134.7 | 134.7 | 0.1 | 17.70, 17.81 | 1 | 1 | 3 | 1 | 2 | 12 | 80 | 8 | 2 |

The machines mostly waited: for the store while they parsed, and for three writers at the end. The last parser was last because one request was slow. In the epochs,
sending cost two thirds as much as computing, and the last machines were those with the most laps, or those from which the host stole most.

## After: ec37ec3a, the slowest of the three runs

|  | Seconds | Computing | All processor time | Links | GB sent by a machine |
| --- | --- | --- | --- | --- | --- |
| Meeting | 2.7 | 0.0 | 0.1 | 0.0 | 0.00 |
| Ingest | 48.7 | 7.6 | 14.8 | 10.5 | 0.88 |
| Epochs | 25.1 | 10.2 | 15.3 | 14.2 | 1.20 |
| Writing | 5.1 | 0.1 | 0.4 | 0.5 | 0.04 |
| Whole run | 81.6 | 17.9 | 30.6 | 25.2 | 2.13 |

| Phase | Machines | Began | 50% | 90% | Last | Ended | Tail | A step: 50%, 99% | Computing | In Linux | Network | Disk | Stolen | Idle, with work | Idle, with none | Link, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Meet | 64 | 0.0 | 2.4 | 2.6 | 2.6 | 2.7 | 0.0 | 0.00, 0.00 | 0 | 0 | 2 | 0 | 1 | 0 | 96 | 0 | 1 |
| ListParts | 1 | 2.7 | 3.4 | 3.4 | 3.4 | 3.4 | 0.0 | 0.69, 0.69 | 0 | 0 | 1 | 0 | 0 | 11 | 87 | 0 | 4 |
| Parse | 64 | 3.4 | 35.3 | 37.2 | 39.2 | 39.2 | 2.0 | 3.68, 10.87 | 9 | 4 | 7 | 0 | 2 | 74 | 5 | 5 | 0 |
| CountTerms | 64 | 39.2 | 39.8 | 39.9 | 40.1 | 40.1 | 0.2 | 0.57, 0.84 | 32 | 20 | 5 | 0 | 1 | 21 | 21 | 11 | 0 |
| NumberFeatures | 1 | 40.3 | 40.8 | 40.8 | 40.8 | 40.8 | 0.0 | 0.46, 0.46 | 3 | 2 | 5 | 0 | 1 | 15 | 74 | 15 | 2 |
| Scatter | 64 | 40.8 | 42.4 | 43.1 | 44.9 | 44.9 | 1.9 | 0.27, 0.78 | 29 | 9 | 25 | 0 | 7 | 24 | 4 | 123 | 4 |
| Assemble | 64 | 44.9 | 50.7 | 50.9 | 51.2 | 51.2 | 0.3 | 0.63, 1.33 | 53 | 21 | 15 | 0 | 6 | 4 | 0 | 58 | 8 |
| Load | 64 | 51.4 | 52.7 | 53.5 | 54.4 | 54.4 | 0.8 | 1.15, 2.64 | 51 | 12 | 10 | 0 | 4 | 15 | 8 | 44 | 5 |
| Epoch 1 | 64 | 51.4 | 60.4 | 60.4 | 60.4 | 60.4 | 0.0 | 0.01, 0.42 | 43 | 10 | 11 | 0 | 3 | 22 | 12 | 45 | 3 |
| Epoch 2 | 64 | 60.4 | 68.8 | 68.8 | 68.8 | 68.8 | 0.0 | 0.01, 0.51 | 45 | 10 | 13 | 0 | 3 | 20 | 10 | 58 | 2 |
| Epoch 3 | 64 | 68.8 | 74.0 | 75.0 | 75.4 | 76.5 | 0.4 | 0.01, 0.59 | 41 | 9 | 11 | 0 | 3 | 21 | 15 | 44 | 3 |
| Write and exit | 64 | 76.5 | 81.4 | 81.4 | 81.6 | 81.6 | 0.1 | 4.90, 5.03 | 2 | 1 | 5 | 2 | 1 | 2 | 89 | 9 | 5 |

The last parsers had fewer but slower pieces, or a slower core. In the second epoch, the three machines that were slowest to hand on had a slow core, lost 9 core-seconds to the host, or ran a third more stages than the median.

In the third run the store got 5,847 GETs, 2,234 HEADs, 1,346 listings, 7,223 PUTs and 2,055 deletions, with the data, the backups and the model. It sent 46.5 GB. Before, it had about 30,000 GETs.

## What each change gained

Each changed another phase, so one run before and one after tell most of them apart. Changes within one phase were measured on machines only together, and their entries give what one machine showed.

| Change | Phase | Before, s | Halfway | After, in the slowest run |
|---|---|---|---|---|
| [No look into every file, and an earlier start](long-requests.md) | Meeting and listing | 9.6 | 5.5 | 3.4 |
| [One request for a piece](long-requests.md) | Parsing | 43.5 | 29.7 | 35.8, and 30.3 in the third |
| [Lists and runs go straight to their homes](straight-to-the-homes.md) | The rest of ingest | 20.6 | 13.8 | 12.2 |
| [Laps stay on their machines](lanes.md) | Epochs | 43.1 | 30.5 | 25.1 |
| [All nodes write, and partly ahead](writing-the-model.md) | Writing | 17.9 | 12.8 | 5.1 |
| A second reading assembles only the lost blocks | From its last parse to the new cut | 15.7 | 6.7 | 5.6 |

The halfway run found three faults of these changes, which were then mended. Meeting took 31 s on 1,024 nodes, sound nodes were fenced as slow, and a limit on backups made a loss cost 17 s of rebuilding.

## When a third is replaced

Such a loss takes both copies of about one example block in nine, and every file has rows of every block. So all files are read again. In the first of the three runs:

| Seconds | What happened |
|---|---|
| 6.5 | The old leader's lease ran out |
| 7 | The new one waited for nodes to join, and then for lost copies to return |
| 37 | The files were parsed again, beside the copying of what was left |
| 5.5 | Counting, scattering, and assembling the lost blocks |
| 19 | The second epoch began again, with loading. A calm one takes 8 |

The loss may cost 38 s by the target, and the first three rows already take 50. The calm run gained more than this one, so the ratio rose from 1.6, while the time fell from 220 s.

| Option | Outcome |
|---|---|
| Assemble only the lost blocks (`leader/src/ingest/mending.rs`) | Chosen. If the job still lacks something after those, all the rest is assembled, so changed files are noticed as before |
| Back up the example blocks to the state | Not built. They are 20 GB, which the store takes in about 17 s, and this loss came 13 s after they were made. The state would also hold the training rows |
| Keep the parsed chunks on the nodes' disks, and read only the lost third again | Not built, and the best that is left. It might save 20 s. But the chunks now stay in memory, so every calm run would write them, and admission would have to count them |
| A third copy | Not built. One block in 27 would still be lost, and one is enough |

## `whole`

200 million rows on 16 machines of 8 cores, from local disks, which had no room for an eighth of the job. Each is one run, and both gave a128c13a8928.

| Build | Seconds | Ingest | Epochs | All processor time |
|---|---|---|---|---|
| e654b276 | 138.8 | 70.9 | 68.0 | 98.8 |
| Halfway | 124.4 | 66.6 | 57.8 | 96.7 |

That is 1.3 times the limit, and the gain is mostly the first epoch's loading. But the earlier build was also within 1.5 here, so 16 machines did not show the gap that 128 had. Neither `whole` nor `matching` has run again on 128.

## What stands in the way

- **The store.** Parsing takes 30 to 36 s, and computes for a tenth of that. Nothing after it can begin, because a feature's number depends on all the rows.
- **The epochs** leave a third of the cores idle, since the slowest pair of machines sets the pace. With one node on each machine they take about 5 s each, against 8.
- **Nodes that share cores.** The planner takes each thread for a core. On 1,024 nodes the epochs take 61 s, and ingest 65.
- **The third calm run lost its leader.** Its renewals went unanswered for over 5 s while the store was saturated, and another node's write was answered. The next leader went on 4 s later. The cause is not known.
- In one of the runs with a loss, writing took 14 s. Its logs were not kept.

No job has run on 1,000 separate machines.
