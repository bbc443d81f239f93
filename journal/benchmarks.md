# Benchmark runs up to release 0.3.0

[The manual](../docs/benchmarks.md) gives only the latest figure of each kind. This entry keeps every run that led up to
release 0.3.0, with the targets that were met and missed. The program changed between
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
