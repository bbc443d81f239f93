# Two billion whole listings

## The question

Smaller clusters with the same load on each machine [train `whole` in proportion](two-billion-rows.md). They cannot show what grows with the cluster: the
number of slices that a lap passes, the connections of the shuffle, and the chance of a slow machine. Does the full job commit within five minutes on 128 machines of 8 cores? And
does it give the same bits in 1.5 times as long, if an eighth of the machines are reclaimed on the way?

## The times

Each node had 28,500 MiB, and timeouts of 10 s. The columns for ingest give the second at which each step ended.

| Commit | Run | Parse | Count | Scatter | Assemble | Epochs, s | Whole job, s | Fingerprint |
|---|---|---|---|---|---|---|---|---|
| dbb50e16 | Calm | 44 | 73 | 98 | 170 | 38, 23, 24 | 257.2 | b8e6fc972c99 |
| dbb50e16 | Reclaimed, on the same machines | 35 | 62 | 102 | 194 | 76, 27, 30 | 344.9 | b8e6fc972c99 |
| 2d1d5ded | Calm, on other machines | 44 | 78 | 104 | 183 | 47, 23, 25 | 281.4 | 05397f4b8062 |

The learner changed between the two commits. In the reclaimed run, 16 nodes got SIGTERM at 65 s and were killed 120 s later, when they had not yet left by themselves.
They were not replaced. A shorter notice was not tried. In a calm run, arithmetic took 44 s, and the median node sent 22 GiB and peaked at 22 GiB. The weights take 2.5 GB.

`evaluate` of 100,000 rows takes 19 s on 8 cores from the exported folder. Through the client, with dbb50e16, it had not ended after 50 s.

## `listings` on 64 machines

These were half of the machines of the last run, with 2d1d5ded. The new build ran three times (26.1, 20.1 and 18.9 s), then release 0.3.0 three times (57.9, 60.0 and 52.1), and then the new build
again (23.5). The ratio of the medians is 0.38, against a target of a third. The two slowest new runs were each a cluster's first job. Ingest took 8.9 to 14.3 s, and a later epoch 2.8 to 3.5 s.

With six machines cut off for 8 s during ingest, and two losing power in the first epoch, it took 36.7 s. All five runs gave a06b96a01150. **So did `train` with 8983ac84,** in 235 s on 32 cores with 104 GiB.
With 16 GiB, `train` had read 6 TB of scratch files and not ended an epoch when we stopped it. The rows' normalizers probably did not fit in memory.
Scoring all the rows took 67.0 s. A run with ten epochs ended at once, and we did not keep its error.

## The model is worse than one of far fewer rows

The full-size model has a top-1 of 71.9 and a top-5 of 86.2. Four million rows of the same kind give 80.6 and 91.5. Which column causes that, and does it
show with fewer classes of the same size? A few machines can try the cases side by side.

These are single runs of 2d1d5ded, with three epochs. A cell is top-1 / top-5.

| Rows | Classes | All columns | Without the vector | The vector alone |
|---|---|---|---|---|
| 4 million | 200 | 85.2 / 94.2 | | |
| 4 million | 2,000 | 84.4 / 93.7 | 71.2 / 85.9 | |
| 10 million | 10,000 | 83.8 / 93.5 | | |
| 30 million | 3,000 | | | 74.1 / 93.1 |
| 4 million | 100,000 | 80.6 / 91.4 | 69.0 / 82.6 | |
| 30 million | 100,000 | | | 71.9 / 91.1 |
| **180 million** | 100,000 | **75.1 / 90.5** | 71.6 / 86.0 | 71.4 / 91.3 |
| **2 billion** | 100,000 | **71.9 / 86.2** | | |

The full-size model scores as a model without the vector does. At 180 million rows the vector alone still ranks well, but **its log-loss is 2.99,** against 1.77 at 30 million. Unsplit laps give 3.04, so
splitting is not the cause. The blend is fitted by log-loss, and so probably leaves the vector out. With **six epochs,** all columns give 82.4 / 93.3.
We have not read the fitted weights, nor found why that loss grows. The smallest known case is `whole:180e6`, which takes two minutes on 12 machines of 8 cores.

- Three epochs in place of five do not cause it in small jobs, nor do 20,000 rows a class, nor does a tight `--max-features`, which cost 0.4 to 0.9 points.
- The blend is measured in the second of three epochs, when the vector's running loss is still far above its last.
- Many large classes are scored against only 16 class blocks a row, which was never measured alone.
- Split laps can still spoil a vector. On 400,000 rows in 10,000 classes it gets 65.2 unsplit, 65.4 with `--part-rows 1000` and 18.5 with 100. That is another fault.

Every rehearsal checked time and bits, and none checked quality. The next should use `--evaluate`.

## The question after the fix

With [steps that fall with a class's rows](vector-runaways.md), does the blend keep its vector in 250 million rows on 16 machines, and then in 2 billion on 128?

It does. These are single runs, and each model was evaluated on 100,000 new rows.

| Rows | Machines | Ingest, s | Epochs, s | Whole job, s | Top-1 | Top-5 | Macro recall | Log-loss |
|---|---|---|---|---|---|---|---|---|
| 250 million, with a first form of the rule | 16 | 90 | 31, 22, 18 | 160.4 | 85.31 | 93.55 | 84.73 | 1.141 |
| 2 billion, with 4d8b3430 | 128 | 211 | 39, 39, 32 | **320.4** | **85.74** | 93.64 | 85.35 | 1.151 |

So the one full-size run that gave a good model **missed the five minutes by 20 s.** Its fingerprint is 64f20a1c4819. Parsing, which the fix does not touch,
ended at 54 s against 44 before, and counting at 94 against 73 and 78. So these machines were probably slower, but we could not run the builds in turns. Nor could we repeat the reclaimed run.

Both rows have the same load on each machine, and about the same arithmetic (51 and 57 s). The larger takes twice as long: ingest takes 121 s more, and the epochs' tails 23 s more.
Each step of ingest waits for the slowest of all machines, so overlapping those steps is the next thing to try.
