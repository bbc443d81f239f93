# Runs at full size

All machines here are virtual. Their links are tunnels that use their cores and carry 200 to 400 MB/s, and their hosts withhold up to 13% of their time. Compare times only within a table.

## What binds on 16 machines?

`matching` had never run on separate machines, and `evaluate` through the client had never ended on a large cluster. 16 machines of 8 cores with an eighth of the rows have the full job's load on each machine,
and all its classes. What breaks there, what binds each phase, and would a billion rows fit 128 machines' disks and memory? One machine has neither the memory nor the links to say.

**Nothing broke.** With release 0.11.0, `matching:125e6` took 426.8 s for five epochs and a model of 5.1 GB, whose top-1 is 75.60. A node peaked at 17 of its 27 GiB, and stored 4.4.

| Seconds | What ran | What bound it |
|---|---|---|
| 0 to 47 | Parsing, counting and the shuffle | As in `whole`, with 8 s for merging summaries and numbering on one node |
| 47 to 62 | The order's 16 branches | About a core on each machine |
| 62 to 105 | Their join | **One node** |
| 105 to 116 | The schedule | **One node** |
| 116 to 145, and to 170 on the last machine | Loading | Nothing had been preloaded, and 3 of 8 cores worked. A fifth of that was making fresh pages |
| 145 to 426 | Epochs of 66, 47, 47, 63 and 57 s | Arithmetic. After the first, the cores computed for 71 to 77% of the time |

`evaluate` of 100,000 rows through the client took 59 s for that model, and 27 s for `whole`'s. **The client sent every row to every node:** 100 MB each for `whole`, which is 13 GB through one link on 128 machines.
A node used 2 to 4 of its cores, and sending, scoring and merging never overlapped.

Every need of a billion rows is at most eight times this, so the job should fit. We forecast 470 to 560 s, and expected the links to bind, since each carries half of the model in an epoch.

These are single runs of `whole:250e6` on the same machines, with seconds from the submission:

| Build | Parse | Count | Scatter | Assemble | First tile | Epochs | Their arithmetic | Whole job | Top-1 |
|---|---|---|---|---|---|---|---|---|---|
| Release 0.11.0 | 42 | 51 | 62 | 116 | 120 | 37, 28, 24 | 63.0 | 209.3 | 85.40 |
| With freed pages reused, and runs fetched during the scatter | 40 | 47 | 55 | 97 | 102 | 29, 27, 28 | 61.2 | 185.8 | The same bits |
| 0.11.0 with example blocks of 60,000 rows, and shared merges | 38 | 48 | 76 | 125 | 129 | 30, 23, 22 | 56.1 | 204.2 | 85.39 |
| Release 0.9.0, whose plainer terms make 11% fewer non-zeros | 35 | 53 | 64 | 123 | 126 | 35, 29, 22 | 58.6 | 213.0 | 85.34 |

In the third, one machine lost most of its time to its host during the scatter, which cost all of them 16 s. Our first try was refused for lack of disk, rightly: we had put the input on the nodes' disk, and `whole` reserves 20 GiB on each.

## From a store and back, on machines that go

`rotamax run` had only met processes of one machine, and power had not been cut since release 0.6.0. On 32 machines, with the store on others: does `run` take at most 1.25 times as long as the same job from local disks,
and 1.5 times its own time if a third are replaced at once? Does it reach the same bits if all are? And if all lose power just after a commit, with etcd or with records in the store, does the counter stay?

The job is `whole:60e6`, which is 25 GB of Parquet, with release 0.11.0 on 32 machines of 4 cores. The store is MinIO on eight more, with its objects in their memory.
When all 32 fetch their own parts with `curl`, the median one needs 20 s and the last 33. So **the store gives at most about 1.2 GB/s, and local parsing takes twice that.**

| Run | Seconds | Parsing, s | Last commit at | Writing the model, s | Target |
|---|---|---|---|---|---|
| A standing cluster and local disks, until the last commit | 84.8, 70.6 | 14, 11 | | None | |
| `run`, until the last machine has exited | 176.8, 169.7 | 44, 35 | 124, 110 | 51, 58 | 1.25 times: **missed, at 2.2** |
| 12 machines are replaced, the leader among them | 284.1, 253.7 | 52 and 35, 34 and 37 | 225, 195 | 57, 58 | 1.5 times: **missed, at 1.6 and 1.5** |
| All are replaced, 2 s after the last commit | 258.6 | 39 and 33 | 110 | 51 | The same bits: met |
| All lose power, with etcd | 86.4 | 10 | | None | The counter stays: met |
| All lose power, with records in the store | 98.2 | 12 | | None | The counter stays: met |

**All nine gave d52ab78ef7f1, and no epoch was committed twice.** The model that was written after the loss of all machines has a top-1 of 84.91. The runs are too long for three turns.
The first local run had etcd, and the second its records in the store.

A replaced machine's process was frozen and its folder deleted, and an empty one started at once on the same machine. A real replacement takes longer to come.
Power was cut within 1.7 s of the first commit, and took all that was not synced. The machines were back at once, and had a leader 3 to 4 s after the commit. The store kept its power.

- **Writing the model is the largest gap, and the store does not cause it.** The leader alone makes four passes, one after another, while 31 machines idle: 8 s for the catalogue, 12 to fetch the folder's 2.5 GB, 18 to upload it and 18 to read it back.
  The last three run at its link's rate. If each node wrote and checked its own weights, the store would need about 5 s.
- **Parsing is bound by this store,** and takes up to half as long again as `curl`'s last machine. So we cannot say what a faster store would give. Even with no time lost there, writing the model would miss the target.
- Starting takes 5 to 6 s, of which 4 pass before the first election.
- **Losing a third costs a whole second ingest, of about 50 s.** Some example blocks lose both copies, and their rows are in every file.
  The cut that follows used only 17 and 20 of the 32 nodes, so the next epoch took about twice as long. We did not find why.
- When all went, a quarter of the last epoch's class blocks had no backup yet. Making those again needed the second ingest too, though the job was done.

## 128 machines

The tails, the exchanges and the size of `matching`'s model all grow with the cluster. Does `whole` take 0.45 of release 0.9.0's time on 128 machines of 8 cores, in turns and at the same accuracy?
Does `matching` train a billion rows in ten minutes, and `compare` score 100,000 in one? 16 machines first show that the new build runs both.

### The trial on 16 machines found a crash

With a04f7218, `whole:250e6` took 166.1 s, against a limit of 124, and had the bits of the earlier run with larger example blocks, 86324578f598. `matching:125e6` reached its first tile after 112 s, and its first epoch had 0.11.0's bits. We stopped it there.

**`evaluate` then killed all 16 nodes, again after each restart, with no line in their logs.** A debugger showed that a relayed query overflowed a thread's stack of 512 KiB, of which one frame took 411 KB in the release build. 59fbe446 mends it.
`--keep-epochs` was refused for lack of disk, since each epoch is reserved for at the largest size that the data allows. `--max-model-size` let it in.

### `whole`

The new build is 18d43efc, with the stack's fix in its third run, and the old one is 80478066. They took turns, the new one first, on empty clusters of the same machines. `matching` ran after the third row.
A further machine was the client. Both had the workload's options, so the new build's default terms gave it 12% more non-zeros. Times are seconds from the submission.

| Build | Parse | Count | Scatter | Assemble | First tile | Slices | Epochs | Whole job |
|---|---|---|---|---|---|---|---|---|
| New | 35 | 47 | 70 | 113 | 115 | 127 | 34, 21, 39 | **209.8** |
| 0.9.0 | 41 | 80 | 103 | 180 | 184 | 122 | 77, 31, 56 | 349.4 |
| New | 34 | 47 | 78 | 127 | 129 | 126 | 66, 24, 42 | **262.1** |
| 0.9.0 | 32 | 65 | 93 | 191 | 196 | 125 | 67, 28, 58 | 349.6 |
| New | 48 | 60 | 95 | 138 | 141 | 124 | 70, 25, 44 | **279.9** |
| 0.9.0 | 90 | 129 | 154 | 237 | 241 | 124 | 64, 35, 56 | 397.1 |

**The medians' ratio is 0.75, which misses the target of 0.45.** Turn by turn it is 0.60, 0.75 and 0.70. Each build gave one fingerprint in its runs: 880f290b04df and 6966789d4393. No other cluster has trained either model.
The accuracy is the same: top-1 is 85.74 against 85.76, and log-loss 1.153 against 1.154. `evaluate` of 100,000 rows through the client now takes 18.7 s, and gives the exported folder's figures.

This is the median run. [`phases.py`](../benches/cluster/README.md#where-the-time-went) made the tables, and its page explains the columns. The limit is the time of the same work if it were spread evenly and nothing waited.

|  | Seconds | Computing | All processor time | Links | GB sent by a machine |
| --- | --- | --- | --- | --- | --- |
| Ingest | 129.5 | 35.1 | 60.5 | 36.4 | 11.77 |
| Epochs | 132.5 | 40.9 | 52.1 | 22.4 | 7.25 |
| Whole job | 261.9 | 76.0 | 112.6 | 58.8 | 19.01 |

That is **2.3 times the limit of 113 s.** The best run took 2.0 times its 106 s, and 0.9.0's first 2.7 times its 128. Computing is 76 s against 0.9.0's 79, so the gain came from fewer bytes and less waiting.

| Phase | Machines | Began | 50% | 90% | Last | Ended | Tail | A step: 50%, 99% | Computing | In Linux | Network | Disk | Stolen | Idle, with work | Idle, with none | Link, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Parse | 128 | 0.0 | 24.7 | 28.9 | 34.3 | 34.3 | 5.4 | 3.68, 6.17 | 41 | 19 | 8 | 0 | 8 | 19 | 5 | 88 | 8 |
| Count | 127 | 34.3 | 40.3 | 43.7 | 47.4 | 47.4 | 3.8 | 4.77, 9.91 | 17 | 12 | 5 | 0 | 4 | 28 | 33 | 54 | 0 |
| Number | 1 | 47.4 | 50.6 | 50.6 | 50.6 | 50.6 | 0.0 | 3.16, 3.16 | 0 | 0 | 1 | 0 | 1 | 2 | 96 | 1 | 0 |
| Scatter | 128 | 50.6 | 62.7 | 66.7 | 78.2 | 78.1 | 11.4 | 2.61, 6.20 | 23 | 5 | 14 | 0 | 13 | 39 | 5 | 152 | 0 |
| Assemble | 127 | 78.1 | 121.6 | 125.5 | 127.1 | 127.1 | 1.7 | 5.17, 15.14 | 36 | 13 | 9 | 0 | 8 | 27 | 7 | 96 | 10 |
| Load | 126 | 127.1 | 142.5 | 162.0 | 179.4 | 179.4 | 17.4 | 15.20, 48.08 | 21 | 5 | 8 | 0 | 7 | 31 | 28 | 91 | 4 |
| Epoch 1 | 126 | 129.5 | 192.3 | 193.1 | 194.0 | 195.9 | 0.9 | 0.08, 3.28 | 23 | 3 | 6 | 0 | 6 | 26 | 35 | 62 | 2 |
| Epoch 2 | 126 | 195.9 | 215.5 | 216.5 | 217.5 | 219.9 | 1.0 | 0.09, 2.16 | 58 | 4 | 7 | 0 | 7 | 19 | 4 | 76 | 1 |
| Epoch 3 | 126 | 219.9 | 245.8 | 256.1 | 260.4 | 261.9 | 4.3 | 0.10, 2.32 | 38 | 2 | 4 | 0 | 5 | 10 | 40 | 41 | 0 |

"Stolen" is the core-seconds that the host withheld during the phase.

| Phase | The last machines, against the median one | Cause |
|---|---|---|
| Parse | 66 to 105 stolen against 12, though they parsed only 38 to 40 pieces against 48 | Slower machines. In the worst run one had 207 stolen, and the tail was 16.5 s |
| Count | The same 6 to 8 steps, and 45 stolen on the last | A slower machine. A step takes 5 s and all start at once, so nothing is left to deal out |
| Scatter | 95 to 112 stolen against 17, with about as many steps | Slower machines, which must scatter their own rows. The tail was 4, 11 and 17 s in the three runs |
| Assemble | They ended within 2 s of the 90% | The work is spread. Two reads timed out, and the leader spared two nodes for their links |
| Load | They received 5 to 9 GB against 3, and the last had 144 stolen | More work, some of it on slower machines |
| Epoch 1 | The median node began after 13 s, and the last after 51 | Waiting for loading |
| Epoch 2 | The longest hand-offs were on a machine with 90 stolen against 6 | A slower machine, which got half of the stages |
| Epoch 3 | Half of the machines ended 15 s before the last | More work: in the best run, one lap ran for 36 s |

**What stands in the way,** largest first:

- **Sparing a node spoils the preloading, which costs 32 to 35 s.** The best run cut 127 slices, and the median node then received 0.8 GB and loaded in 3 s. In the others the leader spared two or three nodes, and cut 126 and 124.
  The median node then received 3 GB and took 15 s. We infer that fewer slices shift all their bounds away from where the blocks are stored. A cut that keeps the other nodes' bounds should mend it. No run on 16 machines spared a node so.
- **[A few laps run away](idle-nodes.md) in the last epoch,** which takes 18 s longer than the second in all three runs. 0.9.0's last epoch has as long a tail.
- **Ingest takes 115 to 141 s for 60 s of processor time.** Its five phases still wait for each other, their tails add up to 15 to 37 s, and cores idle with work for 19 to 39% of the time before that.
  Counting and scattering compute for under a quarter of their 44 s. On the machine whose profile we read, making fresh pages is still 25% of parsing and 14% of assembling.

Without the first two, the median run would take about 210 s and the best 190. The target is 157, so it also needs an ingest near its limit.

### `matching`

One run, with the stack's fix, `--keep-epochs` and `--max-model-size 80GiB`, took **283.6 s, which meets the ten minutes.** It has 2,979,365 classes and three epochs, and its fingerprint is 956192193a04. **It was not run again, so those bits are unchecked.**
Top-1 is 79.32, top-5 92.48 and log-loss 1.501. **`compare` of the last two epochs on 100,000 rows took 52.9 s, which meets the minute.** Those two share a catalogue, so two jobs' models may take longer.

|  | Seconds | Computing | All processor time | Links | GB sent by a machine |
| --- | --- | --- | --- | --- | --- |
| Ingest | 114.2 | 10.6 | 25.2 | 19.8 | 6.88 |
| Epochs | 168.5 | 113.3 | 129.5 | 26.6 | 9.26 |
| Whole job | 282.7 | 123.8 | 154.7 | 46.4 | 16.14 |

That is **1.8 times the limit of 155 s.** Our forecast was nearly twice too long. The model only doubled, to 10.6 GB, and a slice had about eight holders, so the links never bound. A node peaked at 20 GiB.

| Phase | Machines | Began | 50% | 90% | Last | Ended | Tail | A step: 50%, 99% | Computing | In Linux | Network | Disk | Stolen | Idle, with work | Idle, with none | Link, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Parse | 128 | 0.0 | 4.6 | 6.2 | 9.3 | 9.3 | 3.1 | 0.65, 1.43 | 33 | 18 | 5 | 0 | 7 | 24 | 13 | 50 | 1 |
| Count | 127 | 9.3 | 10.5 | 10.8 | 11.8 | 11.8 | 1.1 | 1.12, 1.78 | 12 | 4 | 4 | 0 | 5 | 48 | 28 | 16 | 0 |
| Number | 1 | 11.8 | 24.1 | 24.1 | 24.1 | 24.0 | 0.0 | 7.71, 7.71 | 0 | 0 | 1 | 0 | 1 | 1 | 97 | 1 | 0 |
| Scatter | 128 | 24.0 | 33.0 | 36.5 | 44.0 | 44.0 | 7.5 | 1.43, 4.89 | 7 | 4 | 12 | 0 | 13 | 54 | 12 | 73 | 0 |
| Assemble | 127 | 44.0 | 62.7 | 63.8 | 65.4 | 65.4 | 1.6 | 1.32, 9.91 | 9 | 5 | 7 | 0 | 7 | 66 | 6 | 65 | 6 |
| Load | 127 | 65.4 | 125.3 | 136.2 | 145.5 | 145.5 | 9.3 | 29.49, 48.54 | 23 | 11 | 7 | 0 | 7 | 15 | 37 | 105 | 2 |
| Epoch 1 | 127 | 114.2 | 174.9 | 177.3 | 177.7 | 181.2 | 0.4 | 0.50, 15.38 | 60 | 6 | 6 | 0 | 5 | 13 | 10 | 72 | 1 |
| Epoch 2 | 127 | 181.2 | 226.7 | 227.6 | 228.4 | 230.5 | 0.9 | 1.65, 6.14 | 78 | 4 | 5 | 0 | 5 | 6 | 3 | 43 | 1 |
| Epoch 3 | 127 | 230.5 | 278.4 | 279.4 | 280.7 | 282.7 | 1.3 | 1.61, 6.38 | 79 | 4 | 5 | 0 | 4 | 5 | 3 | 44 | 1 |

The last to parse and to scatter were slower machines, with about 30 stolen against 2, and 73 to 89 against 9. So were the last to load, with about 165 against 27. The epochs have no tail to speak of.

- **The epochs are bound by arithmetic:** the later two compute for 78% of all cores' time. Only a cheaper tile will shorten them.
- **Ingest takes 114 s for 25 s of processor time.** One node merges and numbers for 12 s. Scattering and assembling take 41 s and compute for under a tenth of it, and we have not found what they wait for.
  The order and the schedule end 21 s after assembling. Only then does loading begin, which takes 29 s on the median machine.
- The last epoch is better by every mean, but can answer only 26% of the rows at 90% precision, against the second's 37%. The model of 125 million rows can answer 4%. We did not look for the cause then.

**That is the data's ceiling, and no fault.** A tenth of the test rows have a wrong label, whatever else they hold. So even perfect answers have a precision of 90%, and luck decides where the curve last touches that.
With 300,000 rows in 3,000 classes, `evaluate` gave 23% of 30,000 test rows, at a top-1 of 81.4. The precision of the surest rows is flat:

| The surest rows, % | 4 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 |
|---|---|---|---|---|---|---|---|---|---|
| Right, % | 89.0 | 90.4 | 90.2 | 89.9 | 89.9 | 89.8 | 89.9 | 89.7 | 88.8 |
| Stated, % | 96.5 | 95.8 | 95.0 | 94.3 | 93.6 | 92.9 | 92.0 | 90.7 | 88.2 |

A third of a point, which is about the sampling error, moves the share from 0 to 70%. So this figure cannot compare two models of `whole` or `matching`. The surest rows state 7 points too much, since an odds compression has no ceiling.
We did not score the large models again.

## Release 0.12.0 on one machine

The epochs' changes might have slowed a calm job, since one local run had 13% more arithmetic. So release 0.11.0 and the final code took three turns on 32 idle cores.
`train` had `--no-save`, and the options of the workloads. These are seconds, with each turn in its order.

| Job | 0.11.0 | 0.12.0 | Fingerprint |
|---|---|---|---|
| `local.py calm`: `small` on 24 nodes | 6.7, 6.7, 6.6 | 6.8, 6.5, 6.4 | The same |
| `train` of `small` | 4.1, 4.1, 4.1 | 2.8, 2.8, 2.8 | The same |
| `train` of `listings:20e6` | 9.4, 9.3, 9.0 | 8.4, 6.9, 7.6 | The same |
| Its processor time | 226, 224, 210 | 220, 191, 213 | |
| `train` of `whole:3e6` | 30.1, 29.1, 27.8 | 26.8, 23.9, 25.1 | Another, since each text now has a feature that says it is there |
| Its processor time | 819, 777, 738 | 811, 722, 760 | |

The calm job is no slower. `train` takes 0.68 to 0.86 of the time at the median, and about the same processor time. We did not time the changes apart.

## From a store and back, with the writing shared

The nodes now [share the writing of the model](shared-publishing.md), and the cut uses replacements. Both were measured only with processes of one machine, whose links are not real.
On 24 machines, with the store on others: how long do `run` and its writing of the model take, against the build before and against local disks? What does losing a third cost now?
Are the bits those of `train` and of a cluster of another size?

The job is `whole:20e6`, which is 8.2 GB of Parquet and a model of about 2.2 GB. The machines have 4 cores, and nodes of 6 GiB. The store is MinIO without parity, in the memory of eight machines of 2 cores.
The new build is 34e0cf1f, which has the final code of `run`, and the old one d2c1b55b. They took turns, the new one first. Times are seconds.

| Run | Whole run | Last commit at | From there to the last exit | Fingerprint |
|---|---|---|---|---|
| `run`, old | 174.4, 156.4, 150.6 | 83, 80, 85 | 92, 77, 66 | c6119018e0c6 |
| `run`, new | **125.1, 112.5, 118.1** | 96, 84, 85 | **30, 29, 33** | f661ed7707f9 |
| A standing cluster and local disks, new, three jobs in a row | 50.6, 45.5, 47.6 | | None | The same |
| `run`, new, with 8 machines replaced after 68 s, the leader among them | 215.1 | 189 | 26 | The same |

Each fingerprint is that of `train` on one machine, with 4c05da29 and with the final code. The new model's top-1 is 83.81 and its log-loss 1.191, scored on the standing cluster. No cluster of another size ran.
**The folder in the store was not scored:** `evaluate` on one of the machines had not ended after about 50 s, twice, and we did not look why.

- **Writing the model takes 0.39 of the time, and the run 0.75.** Of the new 26 s in the leader's log, 5 pass before the files are dealt out, 19 in writing and 2 in reading back.
  Fifteen nodes wrote a file each. In the first run the largest, of 419 MiB, took 11 s, and others of 86 MiB up to 17. So this store bounds it, at about 120 MB/s, and not the largest file.
- **`run` takes 2.5 times as long as local disks, which misses 1.25.** Training begins after 50 to 63 s with the new build, and 47 to 53 with the old, against 16 to 19 from local disks.
- **The new build lost its leader during parsing in all three calm runs, and the old one in none.** The store, busy with the data, gave the lease's renewal no answer for 5 s, and there was no leader for 5 to 9 s.
  Two old runs had such time-outs too, and kept their leader. A follower now makes two requests at each look, in place of one. **We have not shown the cause.**
- **Losing a third costs 1.8 times, in one run, which misses 1.5.** A new leader came within 4 s, and another 38 s later. Some example blocks had lost both copies, so the files were read again, and the next cut came 84 s after the loss.
  It used only 15 nodes, and one that came 19 s later all 24. The last two epochs took 10 and 8 s, where calm ones take 7 to 9.
- In that run, the first cut kept its slices where they were stored, although two nodes were out. That is the only trial of the mended cut on machines. The limit on laps needs larger data, and **has met no machines.**

[where-the-time-goes.md](where-the-time-goes.md#the-final-code-on-24-machines) has the phases from local disks.
