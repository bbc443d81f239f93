# Runs at full size

All machines here are virtual. Their links are tunnels that use their cores and carry 200 to 400 MB/s, and their hosts withhold 4 to 12% of their time. Compare times only within a table.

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
