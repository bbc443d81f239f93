# Queries on a cluster

## The problem

A row's answer needs every class block, and the blocks are on the disks of nodes whose memory and cores
belong to training. The answer must be one machine's, bit for bit, and must not wait 5 s for a dead node.

## The design

- **The client fans out**, to one holder of each block, and merges the partials (3968603). Blocks are named by
  their hashes, so an answer cannot mix epochs, and once a model is open no query needs the leader.
- **A slow holder's whole share is dealt again** after 200 ms, and the first to finish that share counts.
  Hedging block by block would need a partial for each block, which is ten times the reply on `small`.
- **A node reads only the rows of the queries' features** (175d292), through the pages' checksums. Loading
  whole blocks was ruled out by arithmetic: a seat leaves a sixteenth of the memory, and a block can be larger.
- **Queries have their own threads** (66d364a), half as many as training. A lap holds a core for a whole slice,
  so a query that queued for one would wait behind several such visits.

Only this design was built.

Since class blocks became sparse they have no index, so **a node now streams each block from front to back**,
128 KiB at a time, and skips the rows of other features (3de525b). Memory still does not depend on the block's size,
but one row's time grows with the model. On 4 nodes and a very busy machine (load 90), one row took a median of 5.6 ms
on WordNet (4 MB of model) and 15 ms on places (21 MB). On one thread it took 0.34 s for a 187 MB model. An index in each
block, or score tables cached on the nodes, would mend that. Neither was built: an index would add to every transfer in
training, a cache would compete with training for memory, and `rotamax serve` is meant for single rows.
The figures below are from before this change.

## Figures

`python3 benches/retrain queries-kill queries-pause queries-leader`, reduced to `--rows 1000000 --classes 2688
--nodes 8 --job "--epochs 6 --block-width 32"`, which gives each node as many class blocks as `small` does. Twenty
single rows a second, timed from when each was due, and every answer checked against the exported model.
The machine was very busy (load 70 to 115 on 32 cores). Milliseconds, from about 170 and 120 queries a run:

| Fault | While training: p50, p99 | In the 6 s after the fault: p50, p99, worst |
|---|---|---|
| A worker killed | 10, 35 | 12, 33, 37 |
| | 18, 76 | 16, 57, 74 |
| | 21, 332 | 27, 195, 209 |
| A worker paused | 11, 89 | 10, 212, 216 |
| | 13, 120 | 14, 212, 214 |
| | 16, 40 | 13, 219, 231 |
| The leader killed | 17, 97 | 14, 45, 46 |
| | 15, 39 | 14, 74, 84 |

A pause costs the hedge's 200 ms until the node is suspected. No answer was wrong.

## What failed

Two more runs each ended with a query that got an error, though a copy of every block was on a live node.

1. Both holders of a block timed out together, and the first rule for retries gave up if the first try had
   taken between 1.5 and 3 s. One stall, of the client or of the machine, is enough for that. Stopping every node for
   2.6 s reproduced it. There is now always a second try (33e2dee), and that is a test.
2. With that fixed, at load 115, one holder was killed and the other did not answer within 2 s, though the leader
   never lost it. **The cause is not established.** The likeliest is that the client's one thread fell behind and
   spent its time on handshakes: it kept only 32 idle connections, and the certificates of the time took 5 ms each.
   The certificates are cheaper now, and the four runs since then had no error, which proves little. A client now
   also keeps a connection to every node. That came after these figures, and its effect has not been measured.

## Exact rules of release 0.11.0

- The cluster keeps that epoch while it is being read. A command may be paused for four minutes, or for 10 seconds if a disk is
  nearly full. After that it may lose the epoch and fail.

## Large batches are relayed

`evaluate` of 100,000 rows of `whole` took 34 s on 32 machines, and had not ended after 90 s on 128. The client sent every batch to every node that had a block,
and merged every node's answers. On 64 local nodes it sent **6,038 MB for 100 MB of rows.** Scoring them takes 75 processor seconds, which is under a second on such a cluster.
So the limit is one copy of the rows on the client's link, and one set of answers.

| Design | Why, or why not |
|---|---|
| **A tree of nodes.** Each relays the rows to four others, and adds their answers to its own | Built. The client's traffic does not grow with the cluster, and a node sends the rows at most four times |
| The nodes fetch the rows from each other, and answer the client | Not built. The answers alone would be about 1 GB from 128 nodes |
| Upload the rows and run a scoring job | Not built. A job waits in the queue, and `predict` could not stream |
| Keep score tables on the nodes | Not built. Decoding the blocks was 6% of the nodes' time |

- **The client still owns every decision.** A node only reports which branches gave no answer, and the client deals their blocks again. A node without the memory for its branches' answers declines, and the client then asks them itself.
- **A node calls only nodes of later names.** It holds a user's share of memory while it waits, so two batches with different trees could otherwise deadlock.
- **A node calls only addresses that the leader has listed,** since a user writes the request.
- **Batches that save under 4 MiB go straight to every node,** because a hedge for each node then matters more.
- **A node names the blocks that it lacks, and scores the rest.** A finished model is moved to its copysets just when it is first evaluated. One moved block used to fail its node's whole share, and two such nodes the batch.
- **A turn on a thread has up to 32 MiB of blocks, and not 1.** Each turn looks up every non-zero of every row, and a turn had only one or two blocks of a large model.

These are single runs on 64 local nodes, with 3 million rows of `whole` in 100,000 classes, at a load of 110 to 140 on 32 cores. All gave the same figures, to the last digit.

| | Seconds | MB that the client sent | The client's processor seconds | The nodes' |
|---|---|---|---|---|
| Release 0.11.0 | 85.7 | 6,038 | 17.8 | 348 |
| Relayed, with long turns | 30.2, 27.0 | 104, 107 | 4.0, 4.9 | 258, 266 |

A third of the nodes' time then went to numbering a batch's features, by sorting them and searching. A bitmap does that now, and the client fetches a model's header, schedule and pages side by side. Neither gain has been measured.

**The first version killed every node that it reached,** on 16 machines. A future holds copies of those that it is given, and the request for the cluster's nodes was passed down through four. The query's future grew
to 130 KiB, and the release build made three copies of it on a stack of 512 KiB. The simulator, the tests' build and an earlier release build on 64 nodes had all passed. The parts are now boxed, and the largest frame on that path has 60 KiB. Clippy's `large_futures` did not object to the old code. The case `relayed-query-overflows-a-nodes-stack` runs the release build, and two of its five nodes died before the fix.
