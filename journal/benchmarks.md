# Benchmark runs

[The manual](../docs/benchmarks.md) gives only the latest figure of each kind. This entry keeps every run,
with the targets that were met and missed. The program changed between
measurements, so each table names its commit. Times from different tables come from different machines, and should not
be compared.

*Top-1* is the share of test rows for which the model's first choice is right. A *calm* run has no injected faults. A
cluster's time runs from the job's submission to its last commit. Unless it says otherwise, a run on a cluster
also checks the model's fingerprint against another run of the same job.

## Against other learners

These runs are of commit a2085fb, on an otherwise idle 32-core AMD EPYC. Each run had 8 cores of its own, and four ran
at a time. Each cell is the median of three runs. It gives top-1, the time of the whole training command, and the size
of the saved model.

There are two real data sets. In **WordNet**, a row is a dictionary entry, and its class is the concept that the entry
is a kind of. In **Places**, a row is one name of a city, in any language, and its class is the city. Every learner gets
the same tf-idf features, except that fastText takes them without their values. napkinXC, Omikuji and PECOS build *label
trees*, which reach a class through a tree of small classifiers.

| Learner | WordNet: 85,000 rows, 2,404 classes | Places: 170,000 rows, 15,800 classes |
|---|---|---|
| rotamax, no options | **55.2%**, 0.47 s, 6 MiB | 46.5%, 2.3 s, 23 MiB |
| rotamax, 3 epochs | 54.3%, 0.24 s, 7 MiB | 45.2%, 1.0 s, 28 MiB |
| rotamax, `--exact` | 53.0%, 1.2 s, 33 MiB | 43.3%, 21 s, 286 MiB |
| Omikuji, one tree | 52.7%, 1.5 s, 11 MiB | 43.9%, 4.0 s, 80 MiB |
| Omikuji, three trees | 54.5%, 2.7 s, 33 MiB | 46.2%, 7.4 s, 242 MiB |
| napkinXC, one tuned tree | 52.3%, 4.0 s, 10 MiB | 44.6%, 14 s, 73 MiB |
| napkinXC, three tuned trees | 54.4%, 9.9 s, 30 MiB | 47.0%, 37 s, 218 MiB |
| PECOS XR-Linear | 52.6%, 2.6 s, 8 MiB | 44.4%, 8.2 s, 40 MiB |
| fastText, its most accurate setting | 47.3%, 57 s, 19 MiB | **64.1%**, 56 s, 84 MiB |
| LIBLINEAR | 53.3%, 126 s, 325 MiB. The other two runs passed the limit of 130 s | It crashed |
| scikit-learn, 5 passes of `saga` | 51.2%, 50 s, 414 MiB | Not run |
| Vowpal Wabbit, a label tree | 45.4%, 20 s, 167 MiB | 31.2%, 18 s, 345 MiB |

![Accuracy against training time](peers/time-to-accuracy.svg)

Where other learners are better, or rotamax leads by less than we aimed for:

- **fastText is 17.6 points more accurate on Places,** and after 15 s it is already 8.8 points ahead. It learns a vector
  for each feature, which probably lets it match two spellings that share no letters. Try it if your rows are names in
  several alphabets.
- **Three tuned napkinXC trees are 0.5 points more accurate on Places.** One standard error of top-1 is 0.4 to 0.5
  points on these test sets, so that difference and our lead over three trees on WordNet are both close to a tie.
- **The target was to reach the accuracy of one tuned napkinXC tree 10 times sooner than it does.** With no options,
  rotamax misses that: it ends 8.5 and 6.1 times sooner. With 2 epochs on WordNet and 3 on Places, it is 20 and 14 times
  sooner. We had hoped for 30.
- **Omikuji is the closest in speed.** rotamax reaches the accuracy of its settings 3 to 9 times sooner.

Three things favour rotamax in this table. Its defaults were developed on these two data sets, among others. The other
learners' settings come from a short search, also judged on the test rows, and Omikuji and PECOS ran with their
defaults. Their times also include 0.1 to 1.1 s to start Python.

[The full tables](peers/results.md) add log-loss, memory and prediction time, and earlier runs with Spark and a made-up
data set. [The rules](../benches/peers/README.md) say how to repeat them.

## The full-size job

### From raw text

The job has 400 million made-up listings in 80,000 classes, which are 42 GB of CSV. It trains on the words and pairs of
words in their titles, for 10 epochs. There are 159 million distinct terms, of which `--max-features` keeps 16 million.
Top-1 is 90.5%, and the log-loss is 0.502. The stored weights take 580 MiB.

Every run that finished had the same fingerprint. The clusters had 64 virtual machines with 8 cores and 32 GiB, and each
commit had a different set of them. Their networks differed in speed by more than a factor of two, so these runs do not
show which commit is fastest. In a run *with faults*, one machine is 3 times slower throughout, and another freezes for
good and loses its disk in the first epoch.

| Commit | Run | Seconds | Before the first tile | Highest memory of any node |
|---|---|---|---|---|
| 3c6edf3 | Calm | **77.3** | 18.6 | 3.4 GiB |
| 3c6edf3 | With faults | **83.6** | 21.3 | 3.5 GiB |
| e37f5fa | Calm | 109.7 | 28.6 | 9.3 GiB |
| e37f5fa | Calm | Stopped at 87, in the last epoch | About 26 | |
| e37f5fa | With faults | 93.7 | 29.8 | 8.3 GiB |
| a2085fb | Calm | 64.3 | 14.2 | 3.6 GiB |
| e9ad404 | `rotamax train` on one machine of 32 cores | 611 | 117 | 36.5 GiB |

The targets were 10 minutes, and 1.3 times the calm time with faults. Both are met. e37f5fa loaded too many copies of
the data and moved them too often, which [the journal](leader-load.md) explains.

### On many small machines

At commit 2adc7fc, 108 million listings trained for 4 epochs in 61.1 s on 270 separate machines. Of those, 267 had one
core, and three with 8 cores ran etcd and the leader. Every node had one thread and 512 MiB, and used at most 314 MiB.
Nodes were killed and paused at random, at a low rate. The fingerprint was not compared with another run's.

That was a rehearsal. **The full job has not run on 1,000 machines,** because we could not get so many.

### From numbered features

This job has 400 million made-up rows of 60 numbered features each, out of 3 million, in 80,000 classes. It trains for 10
epochs. Each figure is one run of commit cbc9f23, on virtual machines with 8 cores and 32 GiB.
[The journal](full.md) says where the time went.

| Run | Machines | Seconds | Result |
|---|---|---|---|
| Calm | 64 | 113.8 | Top-1 was 96.4%, and a node used at most 6.9 GB of memory |
| One machine is 3 times slower, and one is destroyed in epoch 8 | 64 | 120.2 | The same fingerprint. We estimate that a loss at the start would take 1.3 times the calm time |
| An eighth of the rows | 8 | 103.8 | The same fingerprint as `rotamax train` on one machine |

## A cluster against one machine, from raw text

These runs are of commit b10d68b, with 10 epochs, on machines of 8 cores. The speed-up is the ratio of the medians.
`kernel` has 19.9 million lines of Linux's source code, and a line's class is its file, of which there are 78,485. The
listings are made-up product titles.

| Job | Machines | One machine, seconds | The cluster, seconds | Speed-up | Target |
|---|---|---|---|---|---|
| `kernel` | 8 | 112.8, 108.6, 103.4 | 26.8, 26.2, 28.5 | 4.1 | 5, **missed** |
| 50 million listings | 8 | 85.9, 82.2, 86.9 | 25.2, 29.0, 26.6 | 3.2 | 5.5, **missed** |
| 2.5 million listings | 5 | 5.6, 7.1, 6.9 | 6.1, 5.1, 5.2 | 1.3 | 1.8, **missed** |

A cluster must move the rows between machines and merge its results after each epoch, and one machine does neither. That
takes about 11 of the 27 s for 50 million listings. [The journal](text-on-clusters.md) has the details and an
earlier measurement.

## Against earlier versions

These runs compare commit e9ad404 with two earlier ones. a33456c is the first commit that could run this benchmark.
655cc66 comes before [screening](screening.md), so it scores every class for every row, as `--exact` does now.

All runs used the *local cluster*: 24 one-thread nodes of 256 MiB on one 32-core AMD EPYC, with links of 625 Mbit/s. The
`small` job trains on 4 million rows in 8,000 classes for 6 epochs, and `many` on as many rows in 80,000 classes for 10.
The builds took three turns on the same rows. Every finished run had the fingerprint of its own build's `rotamax train`.

| Job | Commit | Seconds in each turn | Median | Highest memory of any node |
|---|---|---|---|---|
| `small` | a33456c | 105.5, 101.6, 104.7 | 104.7 | 233 MiB |
| `small` | 655cc66 | 63.8, 66.5, 46.5 | 63.8 | 223 MiB |
| `small` | e9ad404 | 8.42, 7.85, 7.23 | **7.85** | 187 MiB |
| `small` with `--exact` | e9ad404 | 59.4, 55.5, 46.5 | 55.5 | 189 MiB |
| `many` | 655cc66 | One run, stopped after 3 of its 10 epochs, at 368.5 | | |
| `many` | e9ad404 | 31.7, 30.4, 30.1 | **30.4** | 174 MiB |

- **On `small`, e9ad404 is 13.3 times as fast as a33456c, and 8.1 times as fast as 655cc66.** The machine's host was
  busier in the first two turns, and 655cc66 was much faster in the third. Within that turn, the second ratio is 6.4.
- **With `--exact`, e9ad404 is no slower than 655cc66,** which was the target. It took 0.93, 0.84 and 1.00 times as long
  in the three turns. The ranges overlap, so the runs do not show that it is faster.
- **On `many`, e9ad404 is more than 12 times as fast as 655cc66.** We stopped the old run to save time, so its
  fingerprint was not checked. It took 7.2 s to read the data in, and its epochs took 120.1, 116.7 and 123.9 s. Ten such
  epochs would make the ratio about 40, but that is an extrapolation.

`benches/cluster/local.py` timed e9ad404, and each older commit's own benchmark script timed its runs of `small`.

## What faults cost

Faults never changed a model in these runs, but several cost more time than we aimed for. The cost is the median time
divided by that of the calm runs. A *bad day* combines two slow nodes, a slow link, a lost node, a pause of three nodes and
a partition. The local cluster trains the `small` job, as in the section above.

| Fault | Cluster | Commit | Seconds | Calm, seconds | Cost | Target |
|---|---|---|---|---|---|---|
| One machine is 3 times slower, and one is lost in the first epoch | 64 machines, 400 million listings | 3c6edf3 | 83.6 | 77.3 | 1.08 | 1.3, met |
| The same | 8 machines, 50 million listings | a2085fb | 42.6 | 24.9 | 1.71 | None |
| The same | The same | b10d68b | 38.1 | 25.2, 29.0, 26.6 | 1.43 | None |
| A bad day | 36 one-core machines, 20 million rows | 2adc7fc | 148.6 | 112.6 | 1.32 | 1.3, **missed** |
| A bad day | The same, on machines that were about twice as fast | 393ffc6 | 88.8 | 54.0 | 1.65 | 1.3, **missed** |
| A bad day | Local, 40 epochs | Just after 705eade | 65.4, 61.7, 68.0 | 50.6, 53.3, 43.8 | 1.29, or 1.49 against the fastest calm run | 1.3, **not shown**, because the machine was noisy |
| One slow node | Local | e9ad404 | 9.89, 9.03, 9.29 | 8.42, 7.85, 7.23 | 1.18 | 1.15, **missed** |
| Two nodes are killed and restarted in every epoch | Local | e9ad404 | 11.63, 10.26, 10.65 | 8.42, 7.85, 7.23 | 1.36 | 1.5, met |
| One node is killed | Local | e9ad404 | 8.73, 8.56, 7.91 | 8.42, 7.85, 7.23 | 0.7 s more | An epoch and 3 s more, met |

The one slow node shares its core with two busy loops. When measured in the first epoch, it had been running for about a
fifth of the time in which it was ready to.

Reading the data in suffers more from faults than training does, because one slow link slows all of it. The older runs are
described in [full.md](full.md), [overlapping-slices.md](overlapping-slices.md) and
[fault-costs.md](fault-costs.md). [benches/cluster](../benches/cluster/README.md) repeats them.

## A thousand processes

At commit f36a64e, 1,008 one-thread processes on 36 machines trained on 20 million rows in 80,000 classes, for 3 epochs.
The calm run took 56.0 s. With 65 processes killed or paused, it took 65.3 s. The leader used 59 MiB of memory, and an
etcd member 127 MiB.

This shows that the cluster's coordination works at that size. It shows no gain in speed, because the job is too small:
one machine with 8 threads trained it in 50.8 s.

## Serving

These figures are from about commit a9b8a45, on a busy machine, with four cores for the server.
[The journal](serving.md) has every run.

| Measurement | Result | Target |
|---|---|---|
| Rows a second in batches over HTTP, against one napkinXC tree | 3.1 to 7.1 times as many | As many, met |
| One row's latency with 80,000 classes, at the 99th percentile | 0.8 to 1.1 ms | 2 ms, met |
| The same, while batches keep every core busy | 3.5 to 4.5 ms | 2 ms, **missed** |

## Other known weaknesses

- **Time still grows with the number of classes.** With ten times the classes (80,000 against 8,000), training took 3.2
  to 3.5 times as long when [screening](screening.md) was introduced. The target was 3.
- **Small dense data can end a few percent from the optimum** after the default 10 epochs. See
  [columns.md](columns.md).
- **Probabilities are only roughly calibrated on small data.** See [calibration.md](calibration.md).

## The cost of a retrain, for release 0.6.0

Release 0.3.0 (48848879) and df87465a took turns, three times each, on a 32-core AMD EPYC with AVX2 that ran nothing else. Each turn ran
`benches/learner/compare.py DIR NAME --threads T --learner x=BINARY` for every set, with 32 threads for `listings` and `kernel` and 8 for the
others. `listings` is `synth --listings --rows 40000000 --classes 80000`. After those two, a name without `.tsv` means numbered features.

| Data | Commit | Epochs | Seconds | Processor seconds | Ratio of the medians | Top-1, macro recall, log-loss |
|---|---|---|---|---|---|---|
| `listings` | 48848879 | 10 | 59.11, 64.61, 66.83 | 1489.27, 1654.11, 1687.03 | | 90.21, 89.73, 0.543 |
| | df87465a | 3 | 23.89, 23.31, 19.19 | 544.17, 535.09, 442.81 | 3.09 | 90.20, 89.76, 0.545 |
| `kernel` | 48848879 | 10 | 60.19, 71.39, 83.67 | 1804.16, 2082.62, 2131.07 | | 45.84, 45.68, 2.783 |
| | df87465a | 4 | 30.80, 30.13, 24.66 | 822.57, 826.99, 683.66 | 2.53 | 45.87, 45.32, 2.825 |
| `short-rows.tsv` | 48848879 | 10 | 7.09, 9.19, 9.34 | 52.79, 68.94, 70.35 | | 73.40, 66.05, 1.438 |
| | df87465a | 5 | 4.13, 3.96, 3.34 | 29.81, 28.54, 23.94 | 2.42 | 73.41, 66.74, 1.448 |
| `many-classes.tsv` | 48848879 | 10 | 29.30, 31.22, 37.57 | 225.78, 239.76, 289.54 | | 54.85, 50.19, 3.051 |
| | df87465a | 6 | 14.86, 13.80, 12.75 | 112.65, 103.87, 96.16 | 2.31 | 54.69, 50.21, 3.049 |
| `function-names.tsv` | 48848879 | 10 | 1.61, 1.66, 2.14 | 11.15, 11.47, 14.54 | | 84.77, 77.64, 0.851 |
| | df87465a | 10 | 1.49, 1.41, 1.55 | 10.19, 9.72, 10.25 | 1.13 | 84.81, 77.78, 0.848 |
| `comments.tsv` | 48848879 | 10 | 8.22, 8.20, 9.82 | 62.26, 61.99, 74.17 | | 66.24, 46.50, 1.776 |
| | df87465a | 10 | 7.58, 6.44, 6.26 | 56.77, 48.25, 46.99 | 1.29 | 66.14, 46.53, 1.778 |
| `long-rows.tsv` | 48848879 | 10 | 7.72, 7.86, 9.72 | 57.37, 58.45, 72.38 | | 81.84, 67.26, 0.899 |
| | df87465a | 10 | 7.91, 6.27, 6.32 | 58.78, 46.24, 47.03 | 1.24 | 81.95, 67.45, 0.889 |
| `chinese-documents.tsv` | 48848879 | 10 | 0.16, 0.17, 0.19 | 0.44, 0.41, 0.51 | | 78.52, 74.65, 0.889 |
| | df87465a | 10 | 0.17, 0.17, 0.15 | 0.45, 0.46, 0.39 | 0.98 | 77.80, 75.39, 0.901 |
| `wordnet.tsv` | 48848879 | 10 | 2.89, 2.74, 3.46 | 19.98, 18.91, 24.62 | | 58.59, 55.42, 1.998 |
| | df87465a | 10 | 2.78, 2.70, 2.23 | 19.21, 18.43, 15.34 | 1.08 | 58.77, 55.55, 1.993 |
| `wordnet-words.tsv` | 48848879 | 10 | 1.06, 1.04, 1.34 | 6.18, 6.12, 7.82 | | 30.79, 27.41, 4.355 |
| | df87465a | 10 | 1.16, 1.18, 0.89 | 6.58, 6.55, 5.07 | 0.94 | 31.19, 28.01, 4.356 |
| `no-spaces.tsv` | 48848879 | 10 | 3.34, 3.18, 3.95 | 24.32, 23.34, 28.97 | | 55.34, 51.41, 2.181 |
| | df87465a | 10 | 3.32, 3.09, 2.37 | 24.45, 22.31, 16.97 | 1.09 | 55.38, 51.62, 2.161 |
| `wordnet-topics.tsv` | 48848879 | 10 | 2.18, 2.05, 2.70 | 6.62, 6.21, 7.67 | | 79.88, 62.14, 0.710 |
| | df87465a | 10 | 2.49, 3.50, 2.29 | 4.76, 5.85, 3.92 | 1.39 | 79.70, 64.10, 0.706 |
| `places.tsv` | 48848879 | 10 | 1.83, 1.84, 2.33 | 12.24, 12.34, 15.30 | | 46.46, 45.52, 4.102 |
| | df87465a | 10 | 2.26, 2.50, 1.78 | 14.97, 16.46, 11.58 | 0.82 | 46.39, 45.47, 4.062 |
| `three-rows.tsv` | 48848879 | 10 | 0.65, 0.62, 0.70 | 2.90, 2.87, 3.34 | | 30.86, 30.86, 6.007 |
| | df87465a | 10 | 0.74, 0.72, 0.51 | 3.42, 3.35, 2.36 | 0.87 | 30.88, 30.88, 6.031 |
| `countries.tsv` | 48848879 | 10 | 1.85, 1.53, 1.94 | 6.84, 5.94, 7.22 | | 61.67, 43.82, 1.721 |
| | df87465a | 10 | 1.71, 1.76, 1.23 | 6.50, 6.57, 4.82 | 1.05 | 61.72, 43.65, 1.726 |
| `sections.tsv` | 48848879 | 10 | 1.26, 1.31, 1.68 | 2.65, 2.71, 3.09 | | 79.25, 72.45, 0.830 |
| | df87465a | 10 | 1.51, 1.48, 0.97 | 2.99, 3.04, 2.00 | 0.91 | 79.15, 72.13, 0.834 |
| `maintainers.tsv` | 48848879 | 10 | 0.91, 0.86, 1.04 | 5.27, 5.10, 6.13 | | 77.78, 63.84, 1.229 |
| | df87465a | 10 | 0.94, 0.89, 0.65 | 5.08, 4.95, 3.49 | 1.06 | 77.71, 64.09, 1.234 |
| `package-names.tsv` | 48848879 | 10 | 0.80, 0.86, 0.88 | 1.37, 1.46, 1.55 | | 85.78, 73.09, 0.580 |
| | df87465a | 10 | 0.90, 0.97, 0.66 | 1.49, 1.59, 1.13 | 0.98 | 85.80, 73.11, 0.579 |
| `unicode-names.tsv` | 48848879 | 10 | 0.51, 0.54, 0.55 | 1.65, 1.71, 1.66 | | 70.12, 70.89, 1.112 |
| | df87465a | 10 | 0.58, 0.65, 0.47 | 1.61, 1.76, 1.38 | 1.03 | 70.22, 70.81, 1.117 |
| `german.tsv` | 48848879 | 10 | 1.18, 1.14, 1.16 | 2.92, 2.92, 2.99 | | 73.33, 52.48, 1.013 |
| | df87465a | 10 | 1.38, 1.18, 1.01 | 3.11, 2.88, 2.25 | 1.01 | 73.80, 53.23, 1.011 |
| `chinese.tsv` | 48848879 | 10 | 0.83, 0.90, 0.86 | 1.70, 1.81, 1.80 | | 75.86, 56.58, 0.988 |
| | df87465a | 10 | 0.91, 1.00, 0.79 | 1.83, 2.08, 1.62 | 0.98 | 75.91, 57.10, 0.986 |
| `japanese.tsv` | 48848879 | 10 | 0.87, 0.89, 0.89 | 1.88, 1.84, 1.90 | | 75.18, 53.41, 0.999 |
| | df87465a | 10 | 0.94, 1.00, 0.79 | 2.03, 2.13, 1.73 | 0.93 | 75.56, 53.59, 1.000 |
| `thai.tsv` | 48848879 | 10 | 0.31, 0.33, 0.33 | 0.33, 0.34, 0.34 | | 75.58, 49.66, 0.892 |
| | df87465a | 10 | 0.35, 0.42, 0.25 | 0.35, 0.43, 0.26 | 0.97 | 74.27, 48.59, 0.897 |
| `wordnet` | 48848879 | 10 | 0.42, 0.45, 0.46 | 2.78, 2.94, 3.01 | | 55.23, 52.18, 2.217 |
| | df87465a | 10 | 0.45, 0.46, 0.37 | 2.86, 2.85, 2.32 | 1.03 | 54.90, 51.74, 2.203 |
| `places` | 48848879 | 10 | 1.82, 1.92, 1.89 | 13.13, 13.89, 13.77 | | 46.50, 45.40, 4.097 |
| | df87465a | 10 | 2.03, 2.11, 1.55 | 14.69, 15.13, 11.03 | 0.94 | 46.42, 45.33, 4.059 |
| `long-rows` | 48848879 | 10 | 1.96, 2.08, 1.99 | 13.27, 14.05, 13.43 | | 82.20, 65.16, 0.887 |
| | df87465a | 10 | 2.19, 2.27, 1.59 | 14.79, 14.88, 10.41 | 0.91 | 82.21, 64.76, 0.877 |
| `next-word` | 48848879 | 10 | 2.20, 2.19, 2.31 | 15.88, 15.79, 16.49 | | 15.59, 5.57, 6.012 |
| | df87465a | 10 | 2.26, 2.49, 1.76 | 15.91, 17.29, 12.25 | 1.00 | 15.41, 5.60, 6.027 |
| `lopsided` | 48848879 | 10 | 0.49, 0.50, 0.49 | 2.22, 2.15, 2.35 | | 65.40, 46.86, 1.521 |
| | df87465a | 10 | 0.62, 0.63, 0.41 | 2.12, 2.25, 1.62 | 1.05 | 65.46, 46.43, 1.511 |
| `dense` | 48848879 | 10 | 3.05, 3.28, 3.22 | 22.05, 23.72, 23.38 | | 24.30, 16.34, 4.359 |
| | df87465a | 10 | 1.02, 1.02, 0.84 | 6.26, 6.36, 4.75 | 3.73 | 24.67, 16.60, 4.251 |

- **All four targets for large data are missed:** 3.1 for 4, 2.5 for 3, and 2.4 and 2.3 for 2.5. The ratios of the epochs alone are 3.3, 2.5, 2 and 1.7.
- The host had other tenants. The old build's last turn was its slowest and the new build's last its fastest, each by about a fifth. So the
  smaller sets show no clear change, except `dense`, which is now trained as a vector. 12 of the 25 have a ratio under 1.
- `chinese-documents.tsv`, `thai.tsv` and `wordnet` lose more than 0.2 points of top-1.
- `translations.tsv` has no new figures. One of its labels is `None`, which is now refused without `--missing-label`. The old build took 64.25, 70.72 and
  71.28 processor seconds.

**The learner changed twice more after these runs** (9b3afb58 and a9c02944), and was not timed again in this way. Its quality was, at 2d1d5ded, as the
mean of three seeds on 21 of the smaller sets. Nineteen were within the limits, among them `thai.tsv` and `wordnet`. `chinese-documents.tsv` lost 0.56 points of
top-1, and `sections.tsv` 0.66 of macro recall. The sets of messages had other rows on that machine.

### Sets that nobody tuned on

These were made from Debian's `pci.ids`, `usb.ids`, `enamdict`, `trans-de-en` and `dict-gcide`, and from the installed Rust and Python libraries. Their script
is not in the repository. A cell has top-1, macro recall and log-loss, from one run.

| Task | Rows, with the test rows | Epochs now | 48848879 | 2d1d5ded |
|---|---|---|---|---|
| A quotation → its author | 34,000 | 10 | 24.33, 3.46, 4.431 | 24.52, 3.61, 4.425 |
| A device's name → its vendor | 54,000 | 10 | 79.28, 50.25, 1.185 | 79.27, 50.43, 1.193 |
| A dictionary's entry → its subject | 207,000 | 10 | 68.39, 52.49, 1.203 | 69.41, 54.88, 1.159 |
| A Japanese name → its kind | 741,000 | 10 | 77.31, 32.18, 0.685 | 77.76, 35.66, 0.662 |
| A name's reading → its first character | 1.3 million | 6 | 49.45, 21.59, 2.287 | **49.16**, 22.38, 2.312 |
| Seven words → the one left out among them | 1.6 million | 5 | 27.98, 23.31, 4.363 | 27.98, 23.54, 4.381 |
| A line of Python → its file | 3.1 million | 5 | 44.93, 36.05, 3.154 | **44.69**, 36.44, 3.166 |
| A line of Rust → its crate | 3.2 million | 5 | 83.64, 59.51, 0.672 | 83.46, 61.93, 0.664 |

The bold figures miss the limit of 0.2 points. A short job tends to trade a little top-1 for macro recall.

### Beside other learners

These ran in the same turns, with `benches/peers/rivals.toml`: the other learners in the old build's turns, and df87465a in its own. Each run had 8 cores,
and four ran at a time. `report.plot` drew the README's chart from these figures.

| Data | Learner | Options | Seconds | Top-1 | Median MiB |
|---|---|---|---|---|---|
| `wordnet` | rotamax | None | 0.514, 0.503, 0.429 | 54.90, 54.90, 54.90 | 5.8 |
| `wordnet` | rotamax | `--epochs 3` | 0.289, 0.302, 0.251 | 54.84, 54.84, 54.84 | 6.9 |
| `wordnet` | rotamax | `--epochs 1` | 0.231, 0.207, 0.177 | 50.92, 50.92, 50.92 | 4.6 |
| `wordnet` | rotamax | `--exact` | 1.607, 1.624, 1.344 | 52.97, 52.97, 52.97 | 32.7 |
| `wordnet` | Omikuji | `HyperParam(n_trees=1)` | 1.661, 1.398, 1.519 | 52.59, 52.08, 52.61 | 10.8 |
| `wordnet` | Omikuji | `HyperParam()` | 2.923, 3.119, 3.0 | 54.85, 54.62, 54.24 | 32.6 |
| `wordnet` | napkinXC | `PLT(loss='l2', liblinear_c=1)` | 3.862, 3.847, 4.084 | 52.37, 52.36, 52.30 | 10.1 |
| `wordnet` | napkinXC | `PLT(loss='l2', liblinear_c=1, ensemble=3)` | 10.634, 10.686, 10.81 | 54.36, 54.33, 54.35 | 30.1 |
| `wordnet` | fastText | `epoch=10, lr=1.0, dim=100` | 66.166, 56.545, 55.335 | 47.17, 47.51, 47.74 | 18.8 |
| `wordnet` | fastText | `loss='ns', neg=20, epoch=25, lr=0.5` | 6.051, 6.232, 6.067 | 41.24, 40.76, 41.01 | 18.8 |
| `places` | rotamax | None | 2.495, 2.61, 2.08 | 46.42, 46.42, 46.42 | 22.9 |
| `places` | rotamax | `--epochs 3` | 1.2, 1.35, 0.914 | 45.52, 45.52, 45.52 | 28.5 |
| `places` | rotamax | `--epochs 1` | 0.78, 1.14, 0.582 | 38.57, 38.57, 38.57 | 23.8 |
| `places` | rotamax | `--exact` | 23.953, 25.467, 18.611 | 43.39, 43.39, 43.39 | 285.8 |
| `places` | Omikuji | `HyperParam(n_trees=1)` | 5.557, 3.923, 4.75 | 43.87, 43.99, 43.89 | 80.0 |
| `places` | Omikuji | `HyperParam()` | 10.683, 7.338, 10.284 | 46.71, 46.49, 46.30 | 240.8 |
| `places` | napkinXC | `PLT(loss='l2', liblinear_c=2)` | 17.428, 12.258, 16.853 | 44.68, 44.68, 44.69 | 72.9 |
| `places` | napkinXC | `PLT(loss='l2', liblinear_c=2, ensemble=3)` | 48.95, 43.52, 46.897 | 47.02, 47.01, 47.04 | 217.9 |
| `places` | fastText | `loss='ns', neg=20, epoch=100, lr=0.5` | 71.715, 63.404, 69.405 | 64.21, 64.11, 64.02 | 84.0 |
| `places` | fastText | `loss='ns', neg=20, epoch=25, lr=0.5` | 21.173, 19.825, 20.213 | 54.95, 55.19, 54.97 | 84.0 |

## The last timings of release 0.6.0

48848879 and 0fbf9546 took turns at `benches/release`, three times each, on a 32-core AMD EPYC that ran nothing else. Each was installed as a wheel.
8983ac84, which changes the steps of vectors that are not screened, came later and was not timed.

### Whole `train` commands

| Data | Epochs now | Seconds, 48848879 | Seconds, 0fbf9546 |
|---|---|---|---|
| `listings` | 3 | 61.49, 51.06, 55.00 | 19.96, 20.15, 20.45 |
| `kernel` | 4 | 62.14, 58.28, 61.01 | 24.46, 24.56, 25.76 |
| `short-rows.tsv` | 5 | 7.35, 7.14, 7.26 | 3.02, 2.99, 3.08 |
| `many-classes.tsv` | 6 | 30.59, 28.47, 28.63 | 11.68, 11.66, 11.85 |

The quality of 48848879 was as in the section above, but for `dense` (24.40, 16.42, 4.359). Bold figures miss a limit.

| Data | Processor seconds, 48848879 | 0fbf9546 | Ratio of the medians | Top-1, macro recall, log-loss of 0fbf9546 |
|---|---|---|---|---|
| `listings` | 1556.56, 1432.29, 1532.43 | 465.06, 471.81, 474.13 | 3.25 | 90.21, 89.78, 0.544 |
| `kernel` | 1864.07, 1745.64, 1830.61 | 677.96, 681.60, 715.89 | 2.69 | 46.14, 45.55, 2.825 |
| `short-rows.tsv` | 54.98, 53.13, 53.99 | 21.41, 21.15, 21.89 | 2.52 | 73.45, 66.82, 1.448 |
| `many-classes.tsv` | 236.42, 218.64, 220.47 | 87.80, 87.46, 89.40 | 2.51 | 54.69, 50.21, 3.049 |
| `chinese-documents.tsv` | 0.58, 0.53, 0.55 | 0.50, 0.49, 0.51 | 1.10 | 78.52, 75.85, 0.902 |
| `function-names.tsv` | 18.60, 15.25, 16.78 | 11.48, 11.68, 11.98 | 1.44 | 84.81, 77.78, 0.848 |
| `wordnet.tsv` | 30.33, 24.04, 28.22 | 17.29, 18.72, 18.81 | 1.51 | 58.77, 55.55, 1.993 |
| `wordnet-words.tsv` | 9.13, 8.40, 8.86 | 5.76, 6.48, 6.69 | 1.37 | 31.19, 28.01, 4.356 |
| `wordnet-topics.tsv` | 10.61, 9.21, 9.72 | 4.75, 4.96, 5.38 | 1.96 | 79.73, 64.08, 0.703 |
| `no-spaces.tsv` | 34.01, 29.79, 34.28 | 20.06, 20.90, 22.70 | 1.63 | 55.38, 51.62, 2.161 |
| `three-rows.tsv` | 3.87, 3.83, 4.01 | 3.24, 3.00, 3.28 | 1.19 | 30.88, 30.88, 6.031 |
| `places.tsv` | 18.37, 16.59, 18.62 | 13.50, 13.96, 14.74 | 1.32 | 46.39, 45.47, 4.062 |
| `long-rows.tsv` | 92.59, 74.72, 87.76 | 51.17, 51.05, 56.12 | 1.72 | 81.95, 67.45, 0.889 |
| `countries.tsv` | 9.92, 7.74, 7.63 | 5.90, 6.57, 7.01 | 1.18 | 61.97, **43.28**, 1.719 |
| `sections.tsv` | 4.08, 3.20, 3.69 | 2.47, 2.52, 2.86 | 1.46 | 79.30, 72.11, 0.834 |
| `maintainers.tsv` | 6.75, 5.44, 6.09 | 3.84, 4.36, 4.78 | 1.40 | 77.88, 65.57, 1.219 |
| `comments.tsv` | 100.74, 79.56, 92.14 | 55.28, 58.51, 59.01 | 1.57 | 66.14, 46.53, 1.778 |
| `package-names.tsv` | 2.02, 1.47, 1.55 | 1.23, 1.36, 1.41 | 1.14 | 85.84, 73.11, 0.578 |
| `unicode-names.tsv` | 2.06, 1.72, 1.91 | 1.26, 1.43, 1.49 | 1.34 | 70.31, 70.95, 1.111 |
| `thai.tsv` | 0.51, 0.34, 0.51 | 0.32, 0.43, 0.31 | 1.59 | **74.71**, 49.35, 0.859 |
| `chinese.tsv` | 2.45, 1.81, 2.05 | 1.59, 1.80, 1.75 | 1.17 | 76.39, 57.40, 0.978 |
| `german.tsv` | 3.79, 3.08, 3.48 | 2.40, 2.71, 2.71 | 1.28 | 73.63, 53.71, 1.003 |
| `japanese.tsv` | 2.60, 2.09, 2.26 | 1.71, 1.78, 1.86 | 1.27 | 75.64, 54.47, 0.985 |
| `wordnet` | 3.90, 3.21, 3.50 | 2.59, 2.55, 2.86 | 1.35 | **54.90**, 51.74, 2.203 |
| `lopsided` | 2.92, 2.74, 2.61 | 2.13, 2.15, 2.20 | 1.27 | 65.63, 46.66, 1.506 |
| `places` | 19.78, 15.53, 16.99 | 13.27, 14.94, 14.19 | 1.20 | 46.42, 45.33, 4.059 |
| `long-rows` | 23.85, 16.08, 18.11 | 12.07, 13.04, 12.87 | 1.41 | 82.21, 64.76, 0.877 |
| `next-word` | 24.40, 19.78, 21.03 | 15.76, 17.56, 16.82 | 1.25 | 15.41, 5.60, 6.027 |
| `dense` | 33.02, 25.75, 27.87 | 6.30, 6.84, 6.42 | 4.34 | 24.86, 16.72, 4.246 |

- **`listings` misses its target of 4, and `kernel` its target of 3.** The next two meet 2.5 by less than the noise: in the third turn, both had 2.47.
- No smaller set is slower. But four of them ran at a time, which cost the old build more processor time than running alone had (92 s against 62
  for `comments.tsv`). So their ratios may flatter the new build, and cannot be compared with those of df87465a.

### The `small` job on the local cluster

Each pair took turns on the same rows, on a machine of its own. Every run had the fingerprint of its build's `train`.

| Pair | Commit | Seconds | Highest memory of any node, MiB |
|---|---|---|---|
| First | a33456c | 111.38, 112.14, 107.78 | 234, 232, 234 |
| | 420814a3 | 6.80, 6.53, 6.70 | 207, 211, 202 |
| Second | 48848879 | 8.29, 8.18, 9.00 | 158, 153, 154 |
| | 0fbf9546 | 6.34, 6.72, 6.36 | 209, 214, 202 |

That is 16.6 times as fast as a33456c. It is 1.3 times as fast as 48848879, with a third more memory.

### Each command, on new inputs

`benches/cluster/commands.py` ran on listings of new seeds: 20,000 rows in 300 classes, and 2 million in 20,000. Top-1 went from 90.85 to 90.75, and from
89.62 to 89.59. Every check of the answers passed. A ratio under 1 means that the new build is slower.

| Input | Step | Seconds, 48848879 | 0fbf9546 | Ratio of the medians | Median processor seconds |
|---|---|---|---|---|---|
| Small | `train` | 0.583, 0.541, 0.627 | 0.478, 0.476, 0.54 | 1.22 | 1.56 → 1.31 |
| Small | `evaluate` | 0.0405, 0.0434, 0.0506 | 0.0482, 0.0517, 0.0485 | 0.89 | 0.265 → 0.253 |
| Small | `predict`, from the folder | 0.126, 0.117, 0.153 | 0.142, 0.137, 0.145 | 0.89 | 0.959 → 0.787 |
| Small | `compact` | 0.0656, 0.0665, 0.0995 | 0.083, 0.0852, 0.117 | 0.78 | 0.0776 → 0.236 |
| Small | `predict`, from the file | 0.132, 0.123, 0.154 | 0.145, 0.149, 0.15 | 0.89 | 0.941 → 0.8 |
| Small | `compare` | 0.0791, 0.0765, 0.0868 | 0.0782, 0.102, 0.107 | 0.78 | 0.32 → 0.319 |
| Small | `audit` | 0.465, 0.348, 0.389 | 0.293, 0.314, 0.379 | 1.24 | 0.864 → 0.697 |
| Small | `submit`, to 8 nodes | 0.872, 0.814, 0.914 | 0.606, 0.781, 0.739 | 1.18 |  |
| Small | `serve`, until it listens | 0.0255, 0.0253, 0.0289 | 0.0362, 0.0445, 0.0465 | 0.57 |  |
| Small | `serve`, 2,000 single rows | 1.09, 0.995, 1.03 | 0.958, 1.02, 1.04 | 1.01 |  |
| Small | `serve`, the test rows in batches | 0.0191, 0.0185, 0.0245 | 0.0194, 0.0226, 0.0203 | 0.94 |  |
| Small | Python's `fit` | 0.74, 0.678, 0.87 | 0.579, 0.699, 0.647 | 1.14 |  |
| Small | Python's `predict` | 0.046, 0.0437, 0.0667 | 0.0485, 0.0669, 0.0548 | 0.84 |  |
| Large | `train` | 3.53, 3.14, 3.42 | 2.05, 2.2, 2.27 | 1.55 | 72.8 → 37.3 |
| Large | `evaluate` | 1.2, 1.09, 1.14 | 0.862, 0.822, 0.844 | 1.35 | 8.81 → 4.13 |
| Large | `predict`, from the folder | 3.43, 2.62, 2.88 | 2.12, 2.28, 2.27 | 1.27 | 38.7 → 15.8 |
| Large | `compact` | 2.65, 1.9, 1.96 | 0.986, 1.12, 1.06 | 1.85 | 2.87 → 4.77 |
| Large | `predict`, from the file | 2.55, 1.9, 2.05 | 1.94, 2.04, 2.05 | 1.00 | 24.8 → 9.84 |
| Large | `compare` | 2.71, 2.25, 2.45 | 1.76, 1.82, 1.92 | 1.35 | 14.9 → 7.16 |
| Large | `audit` | 2.32, 2.09, 2.19 | 1.79, 1.78, 1.89 | 1.22 | 17.9 → 13 |
| Large | `submit`, to 8 nodes | 8.6, 6.74, 7.47 | 4.32, 4.45, 4.55 | 1.68 |  |
| Large | `serve`, until it listens | 0.156, 0.14, 0.138 | 0.23, 0.215, 0.246 | 0.61 |  |
| Large | `serve`, 2,000 single rows | 1.12, 1.1, 1.19 | 0.964, 1.06, 1.06 | 1.06 |  |
| Large | `serve`, the test rows in batches | 0.356, 0.366, 0.395 | 0.327, 0.354, 0.366 | 1.03 |  |
| Large | Python's `fit` | 14.9, 14.8, 15.4 | 13.8, 15.4, 15.2 | 0.98 |  |
| Large | Python's `predict` | 1.14, 1.21, 1.22 | 0.966, 1.1, 1.01 | 1.20 |  |

- **The worst gap is Python's `SoftmaxClassifier.fit`:** 15.2 s on a DataFrame, against 2.2 s for `train` on the same rows. It was not profiled. One suspect is
  that `fit` sorts all the labels as Python strings, in `check_classification_targets` and `np.unique`.
- `predict` from the compact file needs 2.5 times less processor time, but ends no sooner. It keeps only 5 of the 32 cores busy.
- The server takes 1.6 to 1.7 times as long to start. `compact` takes 1.7 to 3 times the processor time.
- On the small input, `evaluate`, `predict`, `compact` and `compare` are 5 to 23 ms slower, with ranges that overlap.

## Later releases against 0.3.0

### The cost of a retrain

[`benches/learner/compare.py`](../benches/learner/README.md) times whole `train` commands on raw rows, with the default job options. A time is the
median of three runs of commit 0fbf9546, made in turns with release 0.3.0 on a 32-core AMD EPYC with AVX2. The first two jobs have 32 threads, and the others 8.

| [Data](../benches/datasets/README.md) | Processor seconds, 0.3.0 → now | Times less | Target | Top-1 | Macro recall | Log-loss |
|---|---|---|---|---|---|---|
| 40 million made-up listings | 1,532 → 472 | 3.2 | 4, **missed** | 90.21 → 90.21 | 89.73 → 89.78 | 0.543 → 0.544 |
| `kernel` | 1,831 → 682 | 2.7 | 3, **missed** | 45.84 → 46.14 | 45.68 → 45.55 | 2.783 → 2.825 |
| `short-rows` | 54 → 21 | 2.5 | 2.5, barely met | 73.40 → 73.45 | 66.05 → 66.82 | 1.438 → 1.448 |
| `many-classes` | 220 → 88 | 2.5 | 2.5, barely met | 54.85 → 54.69 | 50.19 → 50.21 | 3.051 → 3.049 |
| 25 smaller real sets, four at once | | 1.1 to 4.3, with a median of 1.4 | 1, met | | | |

Runs of one job often differ by a quarter. Top-1 may fall by 0.2 points and macro recall by 0.5, and log-loss may rise by 2%.
The large jobs meet that. Three of the smaller sets **miss** it, as did two of eight further sets earlier. The worst loses 0.9 points of top-1.

### Scoring on one core

This is `predict --threads 1` from a compact file, loading included, on an AMD EPYC with AVX2 and a busy host. The releases took turns.

| Rows a second | 0.3.0 | Now | Ratio of the medians | Target | Mean and worst error of [the estimate](../docs/serving.md#compact) | Of the file's rounding |
|---|---|---|---|---|---|---|
| Listings, 80,000 classes | 11,700, 8,300, 9,200 | 34,700, 21,900, 29,200 | 3.16 | 3, barely met | 0.00002, 0.0005 | 0.003, 0.11 |
| `kernel`, 78,485 classes | 9,100, 6,200, 7,200 | 25,000, 17,000, 21,600 | 2.98 | 3, **missed** | 0.00002, 0.0006 | 0.009, 0.14 |

The errors are in the best label's probability. A folder is scored exactly, at about 1.5 times 0.3.0's speed, and **misses** the target.
`compact` of the listings' model takes 4.1, 4.2 and 4.2 s. It keeps 9.5 of 32 cores busy, which **misses** the target of all.

### Vectors

`benches/learner/vectors.py`, with 240,000 made-up rows of 384 numbers in 16,000 classes, on a busy AMD EPYC with AVX2:

| | Processor seconds | Top-1 |
|---|---|---|
| rotamax, three runs | 31 to 34 | 31.9 |
| Adam on numpy, one run | 299 | 31.7 |
| Release 0.3.0, one run | 910 | 19.7 |

A tenth of the classes take 21 to 22 s. On WordNet, text gives 60.6, its MiniLM embedding 51.9, and both 62.8.
