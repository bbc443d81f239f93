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
