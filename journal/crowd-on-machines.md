# The crowd on machines

## The question

Does the brief's job end by `run` on 1,024 nodes, from a bucket and back, with the default timeouts? It must do so calm, and with a third of the
machines and the leader's replaced, and give the bits of 256 nodes. One machine cannot hold that job, and 0.12.0 never ended it on 64.
[crowds.md](crowds.md) has the design that this tries.

## The runs

The job is 400 million listings in 80,000 classes with `--ngrams 2`, which is 39 GiB in 1,024 files. It ran on 64 virtual machines of 4 cores, whose links
are tunnels that use those cores. The store was MinIO without parity, in the memory of eight more. With 1,024 nodes, four share each core.
Each row is one run with the default timeouts, and the cells are seconds from the start. Every run that ended gave 0fb46b90ca4a on every node, as 0.12.0 did on 256.

| Nodes | Build | Submitted | Data stored | Epochs | All have exited | |
|---|---|---|---|---|---|---|
| 1,024 of 448 MiB | [The gentle crowd](crowds.md) | 8 | | | **Never** | One term, but the reading had not ended when we stopped it at 317 s |
| 256 of 1 GiB | The same | 8 | 100 | 116, 129, 141 | **177** | One term, and no failed step. 0.12.0 took 262 s on other machines |
| 1,024 | With the window of readers | 10 | 124 | 295, 314, 334 | 384 | 8,970 sessions ended, and then the term |
| 1,024 | With the leader on a thread of its own | 107 | 209 | 251, 276, 295 | **350** | One term, and no session ended early. 168 steps of ingest failed |
| 1,024. At 112 s, 22 machines, with the leader's, were killed and came back empty | The same | 10 | 100 | 246, 288, 325 | **373** | A new leader within 2 s. The files were read a second time |

## Reading buried the store

We had expected each reader's own window to be enough. But every node began with eight requests, before any answer could narrow that. One of MinIO's
servers had 1,377 reads under way and 6,183 sockets, and had sent 0.8 GB where the others had sent about 6. Its answers were 429 or too late, and each was asked for again.

| Option | Outcome |
|---|---|
| A smaller first window in each reader | Not built. The least is still two for each node, and a cluster may be any size. |
| The leader judges the store by how long steps take | Not built. A compressed file or a slow machine would look like a slow store. |
| Each step says whether the store answered it late, and the leader keeps a window of readers | Chosen (`leader/src/ingest/parsing/readers.rs`). It begins at 128, so a store that keeps up costs a thousand nodes three more rounds. |

## The leader starved its own sessions

The state machine shared one thread with 1,024 sessions, and had about half a core. Once the data had been cut, its steps took up to 6 s. Every session then timed out.
A thousand ends and a thousand joins made the next step as long, and that went on for over two minutes.

A profile gave 37% of the leader's time to `choose_copies`, which was quadratic in the copies of the schedule, of which every node has one. Another 4% counted all replicas once for each suspect.
Both are mended. But some step will always be long, so from 100 members on the state machine runs on a thread of its own, and heartbeats go on meanwhile.
The two changes were measured only together.

## The leader took its own delays for silence

A later calm run of 1,024 nodes suspected nodes 1,652 times. Nearly all came in seven bursts, of up to 461 nodes in one moment, on nearly every machine. That is just under the half
above which the leader doubts itself. One burst ended a gap of 2.3 s in the leader's log, and four came while its machine had no idle core. Each suspicion makes the peers give up their transfers, which caused all 37 failed steps of ingest.

The leader judged silence by the present time, even while heartbeats were waiting in its queue or its sockets. From 100 members on, it now judges by the last moment at which
it had handled everything (`worker/src/leader_driver/hearing.rs`). A leader that never catches up suspects nobody, and a dead node's session still times out.

**The cause is inferred from the log.** Pausing the leader of 110 processes on one machine, six times for 1.5 s, gave no suspicion with either build.

## What is left

- In the fourth run, the nodes took 107 s to meet, where they took 8 to 10 in the others. The last run's state was being deleted from the store just then. By reading, a node that finds no job after its
  random wait checks the state itself, with about 25 requests, so one slow first check may make all do so. [That has since been shown, and mended](long-requests.md#meeting-on-a-slow-store).
- The calm run still suspected nodes 1,585 times, and its epochs took twice as long as with 256 nodes on the same cores.
- [The speed of a run](speed-of-a-run.md) has later runs, and counts the store's requests.
