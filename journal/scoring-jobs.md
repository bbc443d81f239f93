# Scoring as a job of the cluster

**The problem.** Every scored row went through one client, which sent it to every node that had class blocks. 400 million
listings would have taken over four hours, against a minute to train on them.

## Moving the model, or the rows

If the rows move, each node keeps a shard of the classes, and every row visits every shard. `scoring-jobs-moving-rows.patch`
does that in one process, with the real scorer and encoding. It leaves out the network's own work and a divided
vocabulary, so it flatters the design. The models are those of [scoring-speed.md](scoring-speed.md), and the machine was saturated.

| Shards | Listings, µs a row in three runs | Bytes a row | `kernel`, µs | Bytes |
|---|---|---|---|---|
| 1, which is what a node with the whole model does | 52, 47, 53 | | 68 | |
| 8 | 82, 79, 98 | 1,251 | 91 | 1,040 |
| 64 | 226, 213, 203 | 9,677 | 190 | 8,082 |

Each shard adds 2 to 5 µs to a row, to decode it, find its features and encode a share of the answer. With 64 shards, 400
million rows would send 3.9 TB. Sending the listings' 344 MB to 64 nodes is 22 GB.

So **the model moves**. A node that has the memory loads it once for all its threads. Any other lets it pass by for each
batch: first the vocabulary's pages, which number the batch's words, and then the class blocks, of which it keeps only
the batch's features. No part then depends on another node's memory, so a fault costs only the parts under way.

`benches/scoring_job.py` scored 500,000 rows with a model of 5M listings and 80,000 classes, on three nodes of two threads.
The figures are the nodes' µs of processor time for a row, loading included, from one run at a load of over 150.

| A node's memory | `predict` | `evaluate` |
|---|---|---|
| 4 GiB | 82 | 81 |
| 512 MiB | 85 | 103 |
| 192 MiB | 240 | 507 |

So on the smallest nodes, moving the rows among a few shards would be faster. That did not justify a second path.
At 52 to 82 µs, 400 million rows would take 41 to 64 s on 512 cores, and a few more to load the model. That has not been run.

## Exactly once

A job's files are cut into parts by a plan that etcd holds before any part starts. A part's bytes depend only on its rows
and the model. So it does not matter who writes it, or how often, and the only question is what becomes visible.

| Option | Why not |
|---|---|
| Write each part under its final name | A failed job leaves a table that most readers take for whole |
| Record each part in etcd | Thousands of writes, and a paused node could still write after the end |
| Check a fencing token before each rename | A node can be paused between the two |
| **Stage parts in a hidden folder with the job's tag, and move them out once all are there** | Chosen. Removing that folder fences every late writer |

Only the last was built (`answers/folder.rs`). A note beside each staged part lets a new leader skip it. `_SUCCESS` moves
last, and only after etcd has the result, so a cancelled job never has one. A folder that is not empty is refused: there
is no atomic way to replace last week's answers in a bucket.

A bucket has no folder to remove. There a late writer can leave a hidden object, and a copy that was already under way
can leave a part of a cancelled job, but never its `_SUCCESS`.

`evaluate` and `compare` must give one machine's figures from any cut. So they now sum losses exactly (`exact_sum.rs`),
which moved the last digits of a log-loss. Their tallies grow with the labels, so nodes merge them, and not the leader.

The simulator's `regressions/scoring.rs` checks answers under faults and cancellations, and
`python/tests/test_scoring_jobs.py` kills a leader and pauses a node past its job's end.

Testing as a user found two mistakes. Deleting a running job skipped its tidying, so now it is cancelled first. And a node
that could not *read* the model during a short outage was taken to be unable to *hold* it, for the rest of the job.

## What is left

- `--validation` runs the same code for a part, but its rows are still uploaded, and scored on one node.
- A slow node's part is not given to a second node. A thread has about six parts, which limits the wait.
- An evaluation starts again under a new leader, since its tallies are not staged.
- A new leader lists the files again, so the job then fails if one has been added to their folder.

## Four of those faults, mended

**Two jobs on tight memory.** The second job found no room for its model, and so fetched it for every part, while taking the first job's
threads. It now waits if it could run more parts on a node without the others' models, and jobs of a lower priority give way to it. These are
the nodes' processor seconds for two jobs of 500,000 listings, on two nodes of two threads, in one run on a busy machine. The weights took 56 MB.

| A node's memory | 0.5.0 | Now | |
|---|---|---|---|
| 160 MiB | 70 | 68 | No node can hold a model, so only the faster scorer shows |
| 256 MiB | 51 | 48 | The same |
| 512 MiB | 49 | 32 | The jobs take turns |
| 700 MiB | 45 | 30 | The same |

The simulator's nodes "of 19 MiB" turned out to have 27 for tasks, so its faults had never met a job that fetches its model. Now they do.

**Late writers in a bucket.** One object stands for the staging folder, and is removed first. A writer looks for it before and after each
write, and removes its own object if it is gone. Only a writer that dies between those two can still leave a hidden object.

**Added files.** A cut-off by time fails for S3, whose versions have none here, and for folders that are moved in. The plan now has a short hash
of each file's name, up to 16,384 files. A new leader leaves out the others, and the plan's digest still decides whether the rest are unchanged.

**`--validation`.** Uploaded rows are cut into parts, whose tallies a scoring job's code adds up. Each part fetches the model, so it has at least
a byte of rows for 128 of weights. Making it a real scoring job would have changed what admission promises. So if the parts fail for good, one
step scores all the rows as before. The gain was not measured.

## Exact rules of release 0.11.0

- A job whose Parquet pages fit no node is refused before any row is scored, with a `--memory` that is enough. Nodes that have no
  memory for the model fetch it again for each batch, which is slower. Up to three jobs score at a time.
