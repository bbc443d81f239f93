# What release 0.13.0 costs on one machine

Each comparison took three turns on a quiet machine of 32 cores, and each had a machine of its own. The job is 20 million listings in 80,000 classes, with `--ngrams 2`.
A cluster has 32 nodes of one thread. Processor seconds are those of the whole machine, from `/proc/stat`.

## Against 0.12.0

The new build had all of the release's fixes, and none of its work on speed. Both gave one fingerprint. `promote` had 2 million rows in 20,000 classes, and every test file 100,000 rows.

| | 0.12.0: seconds | Processor seconds | New: seconds | Processor seconds |
|---|---|---|---|---|
| `train` | 13.5, 9.1, 9.6 | 232, 218, 229 | 9.2, 8.7, 9.5 | 218, 205, 225 |
| A cluster with 1 GiB a node | 17.5, 14.3, 14.6 | 519, 418, 425 | 14.6, 14.3, 14.6 | 425, 411, 424 |
| `evaluate` | 1.50, 1.32, 1.47 | 10.9, 10.2, 11.1 | 1.47, 1.40, 1.42 | 11.1, 11.6, 10.7 |
| `predict` | 1.33, 1.26, 1.33 | 11.3, 11.2, 11.1 | 1.27, 1.26, 1.29 | 11.7, 11.4, 11.1 |
| `promote --first` | 0.96, 0.88, 0.98 | 4.3, 4.0, 4.2 | 1.03, 0.98, 0.95 | 4.4, 4.2, 4.1 |
| `promote` | 2.37, 2.20, 2.32 | 8.6, 8.5, 8.6 | **3.20, 3.25, 3.21** | **12.5, 12.7, 11.8** |

**Only `promote` has lost, by 38%.** It now scores the new model once more alone, so that its thresholds do not depend on the rows and labels that the live model left out. We kept that.
To skip it when the comparison "had the same rows" would be a guess of the kind that the fix removed, and to run both at once would need the memory of three models.

## A local cluster against `train`

Single runs on two different machines had suggested that a cluster now takes 2.6 times the processor time of `train`, where 0.9.0 took 2.0. **That was not confirmed.** The new build has [the cheaper epochs](lanes.md#cheaper-epochs-on-each-node).

| Processor seconds | 0.9.0 | Against `train` | New | Against `train` |
|---|---|---|---|---|
| `train` | 285, 273, 267 | | 294, 279, 269 | |
| 1 GiB a node | 599, 521, 516 | 2.10, 1.91, 1.93 | 580, 565, 503 | 1.97, 2.02, 1.87 |
| 512 MiB a node | 532, 529, 514 | 1.87, 1.94, 1.92 | 612, 628, 515 | 2.09, 2.25, 1.92 |

The host was busy in the new build's first two turns, whose cores waited 10 and 12 s for it, against 1 s in the third. So a loss of up to a tenth on small nodes is not ruled out. The new default terms make 18% more non-zeros.

A profile of 13 nodes, from before the cheaper epochs, had 131,000 samples, where `train` with eight threads had 89,000. Of the excess, clearing new pages was at least 8,000, packing class blocks 7,600,
working out the features of text on both homes of a block 6,700, and indexing each block twice 2,300.
