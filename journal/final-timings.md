# The last timings of release 0.12.0

Each comparison took three turns on an idle 32-core AMD EPYC without AVX-512, and each had a machine of its own. A cell has the turns in order, in seconds.
`benches/cluster/main_job.py` timed the main job, and every cluster's run had the fingerprint of its build's `train`. The final code is 4008462f.

## Against the first version

a33456c reads no tables, so the job is `small`, on 24 one-thread nodes with links of 625 Mbit/s. The new build is 4c05da29, before the last changes to the cut, the laps and the learner.

| Build | `train` | Its processor seconds | Cluster | Top-1, log-loss | Fingerprint |
|---|---|---|---|---|---|
| a33456c | 84.8, 78.4, 71.1 | 2,570, 2,420, 2,196 | 107.7, 109.0, 107.9 | 94.14, 0.456 | ef55efb8d32d |
| 4c05da29 | 2.7, 2.7, 2.8 | 68, 69, 72 | 6.7, 6.7, 6.6 | 95.36, 0.304 | 58654ccc5248 |

That is 29 and 16 times as fast. The first version scores every class for every row.

## Against release 0.9.0

That release is 80478066. The cluster has 8 nodes of 4 threads, except for `small`. The first six rows are one comparison, and the last four another.

| Job | Build | `train` | Its processor seconds | Cluster | Top-1, log-loss | Fingerprint |
|---|---|---|---|---|---|---|
| `small` | 0.9.0 | 4.8, 3.2, 3.2 | 82, 78, 78 | 7.7, 7.2, 7.3 | 95.36, 0.304 | 58654ccc5248 |
| | d2c1b55b | 2.9, 2.7, 2.8 | 75, 69, 73 | 7.0, 7.1, 7.0 | The same | The same |
| `listings:10e6` | 0.9.0 | 7.3, 6.6, 6.3 | 138, 130, 124 | 10.1, 9.3, 8.9 | 89.77, 0.558 | 56ebc81617da |
| | d2c1b55b | 5.8, 5.7, 5.5 | 134, 132, 130 | 10.1, 10.4, 9.7 | 89.80, 0.561 | e2b57a40472c |
| `whole:1e6` | 0.9.0 | 20.8, 18.0, 18.5 | 489, 433, 443 | 27.4, 25.5, 24.9 | 70.75, 2.000 | 4b07fc25422e |
| | d2c1b55b | 15.6, 17.7, 16.3 | 433, 493, 460 | 25.0, 25.9, 26.4 | **69.90, 2.048** | 88704a24cbaf |
| `listings:10e6` | 0.9.0 | 6.2, 6.1, 6.0 | 121, 120, 119 | 7.9, 8.2, 8.4 | As above | As above |
| | Final | 5.8, 5.3, 5.3 | 134, 124, 124 | **9.7, 9.3, 9.3** | 89.80, 0.561 | e2b57a40472c |
| `whole:1e6` | 0.9.0 | 16.9, 18.9, 17.1 | 405, 449, 409 | 23.9, 23.9, 23.8 | As above | As above |
| | Final | 16.6, 15.9, 15.6 | 465, 445, 434 | 24.5, 24.4, 24.0 | **69.94, 2.046** | 9592f411722c |

**On one machine, little has been gained since 0.9.0.** `train` takes 0.87 and 0.93 of the time, and a local cluster 1.13 and 1.02. The default terms make about a tenth more non-zeros, which may be the cause.
They also [cost accuracy](losses-since-0.9.md) on a small `whole`. The gains are on [many machines](runs-at-full-size.md).

## Each feature, three ways

`features.py` ran on d2c1b55b, with listings of new seeds. A cell has the medians for the command, Python and 8 local nodes. All three gave the same model or answers, and all four formats one model.

| Work | 20,000 rows, 300 classes | 2 million rows, 20,000 classes |
|---|---|---|
| Training on CSV, with `--ngrams 2` | 0.24, 0.24, 0.39 | 2.23, 2.27, 4.63 |
| On Parquet | 0.25, 0.28, 0.38 | 2.31, 2.51, 4.17 |
| On a Delta table | 0.25, 0.29, 0.41 | 2.37, 2.42, 4.41 |
| On an Iceberg table | 0.25, 0.27, 0.40 | 2.48, 2.41, 4.57 |
| With chosen terms | 0.58, 0.63, 1.35 | 2.52, 2.39, 5.33 |
| With `--label-names` | 0.28, 0.26, 0.45 | 2.36, 2.28, 5.03 |
| `run`, with 8 processes | 5.06 | 10.35 |
| `evaluate` | 0.04, 0.04, 0.57 | 1.17, 1.57, 1.27 |
| With `--by` | 0.05, 0.04, 0.58 | 1.60, 1.33, 1.46 |
| `predict` | 0.05, 0.03, 0.12 | 1.33, 0.82, 1.32 |
| With `--within-column` | 0.05, 0.03, 0.11 | 1.55, 0.99, 1.52 |
| `promote --first` | 0.07, 0.06, 0.16 | 1.30, 1.72, 2.34 |
| `promote --by` | 0.10, 0.11, 0.21 | 3.04, 3.92, 4.04 |

The third turn had a busy host, and was up to 1.6 times as slow. The gaps, worst first:

- **Python's `fit` on a data frame of 2 million rows took six times as long as `train`,** as it had since 0.6.0. It sorted every row's label three times, and asked several questions of each cell.
  Strings are now sorted once each, and columns of plain types take a short path. In turns with 0.9.0, it takes 8.9, 8.9 and 9.0 s against 14.3, 14.1 and 14.2. We did not time the two changes apart.
  That is **still four times `train`'s 2.3 s.** Python still writes the rows as CSV on one thread.
- **`run` never takes under 5 s.** Empty nodes wait about 4 s before they found a cluster. That wait is a guard, and [stays](shared-publishing.md#the-first-election).
- **Choosing terms costs a cluster about a second.** `commands.py` gave `submit` 6.5, 6.9 and 6.4 s against 0.9.0's 5.1, 5.3 and 4.9, and 1.24 against 0.89 on the small input. It was not mended.

## The manual's other figures

These are of 4c05da29, in the first comparison's turns. No older build ran beside them.

| Run | Seconds | Processor seconds |
|---|---|---|
| `train` of 40 million listings | 20.6, 20.8, 21.5 | 515, 525, 535 |
| `kernel` | 33.8, 32.0, 33.0 | 1,027, 968, 998 |
| `short-rows` | 3.6, 3.6, 3.6 | 26, 26, 25 |
| `many-classes` | 12.1, 11.9, 12.0 | 93, 91, 92 |

`kernel` took [682 processor seconds](benchmarks.md) with release 0.6.0, and its top-1 has since risen from 46.14 to 48.57.
Scoring from a compact file gave 14,200 rows a second, where the manual had [21,900 to 34,700](estimated-scoring.md). That was another model, on ten times the rows. **We did not find whether scoring has slowed,** though `commands.py` shows no clear change since 0.9.0.
The manual's figures for shared clusters, vectors and 30 epochs under reclaims were not measured again, and were removed.

## Has compact scoring slowed?

No, on listings. On a busy machine, one thread scored 60,000 of them in three turns, with models of a million rows in 80,000 classes. Release 0.9.0 took 3.6, 3.3 and 3.7 processor seconds
with its own file. The final code took 2.9, 2.8 and 2.9 with that file, and 3.6, 3.1 and 3.2 with its own.
