# Fifty gigabytes of weights on small nodes

## The question

Does a model of 50 GB train, answer and score on nodes of 4 GiB, and how busy are the links? One machine lacks the disk for its copies.

## Data that gives large weights

`synth` gives at most a few bytes of weights for a non-zero, because its classes can be learnt. Rows that can only be memorised give up to 14. So we drew 400 million rows
with a label from a million and 10 or 11 features, all uniformly, and trained with `--epochs 2 -C 10000 --step 30`.

## The runs

There were 64 nodes of 4 GiB and two threads, on 32 machines, with the learner of 9caaf839. Each ran once.

| Features | Stored weights | Ingest, s | Last epoch: arithmetic + waiting + the rest, s | On a link in that epoch | Peak of the nodes that we read |
|---|---|---|---|---|---|
| 10 million | Not recorded | 52 | 43 + 7 + 3 | 5.6 GiB | 3.0 GiB |
| 100 million | **42.7 GB** | 54 | 85 + 65 + 2 | 18.6 GiB | 3.2 GiB |

That is ten times a node's memory, but short of 50 GB. A link carried about 1.06 Gbit/s, and the threads waited for 43% of the epoch.

**Queries and scoring were not shown.** Our one `predict` was refused for the name of its output file. `evaluate --local-parts` of two files of 1,000 rows had finished neither after 140 s,
when the machines were given back. A scoring job passes the whole model by each node that has rows, which at that rate takes over five minutes. For such models the rows should move instead.
