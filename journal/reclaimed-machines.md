# Reclaimed machines, measured

## The problem

One run each on a busy machine had put the cost of reclaimed nodes at 1.40 with notice and 2.12 without, where release 0.5.0 had 1.11 and 1.58.
We looked for a regression, and found that the victims decide the figure. They are drawn at random, and a wave that took the leader cost 3 s more, in a job of 5 to 8 s.
That is as much as the difference. Release 0.5.0 was not timed again, so a regression is not ruled out.

## Two waits that served nothing

**A new leader waited for nodes that had long gone.** With more than one member missing it committed nothing for a failure timeout, and reclaimed nodes stay
members for 15 minutes.

| Option | Verdict |
|---|---|
| Forget a drained node | Not built. A rolling restart is a drain too ([drains.md](drains.md)) |
| Record the absence in etcd | Not built. After a restart of the whole cluster, the leader would not wait for nodes that are about to join |
| Tell every node who is away, and let the winner of the election use its own list | Chosen. A restart forgets it |

A leader that got notice in the third wave on 8 nodes took 3.9, 3.8 and 3.9 s to go, and now takes 1.0, 1.1 and 1.1. Those runs were made in turns on a busy machine.
Nodes that fall silent together with the leader are still waited for.

**Ingest waited for a silent node to be down.** Training goes on once a node is suspected, after 1.1 s, but every step of ingest kept failing for 3 s.
A cluster of up to 64 nodes now makes a suspect's chunks, ranks and runs again, and takes the old runs back if the node returns first. A step on that node is given up once the silence
is as long as its work was, so that short pauses cannot starve a long step. Larger clusters are unchanged: their steps can wait, and we could not measure them.

Without notice, the first tile came after 6.0, 6.4 and 6.0 s, and in turns with those after 4.8, 5.0 and 4.7. Five later runs had 5.4, 5.2, 4.8, 6.0 and 6.0.
So it does not always help. Merged summaries, the numbering and the profiles are still waited for, which may be the reason.

The first drafts of both tests cut the nodes' power, and failed. In one the connection was reset, so the node was down without ever being suspected, and reads from it
ran into their timeout. That is still so. The other passes when the departed nodes refuse connections, so its client had probably been trying one. The tests now pause and end the processes, as the benchmark does.

## `wait` reported models that were lost

A wait used to succeed for the first minute in which a model was out of reach. It now holds from the moment that the leader suspects the nodes, also under a new leader.

The benchmark then took 72 and 76 s in two of three runs without notice. In a run that we reproduced, two waves had taken both copies of a part of the catalogue. Training does not read that,
so the job ended with the right fingerprint and could not answer. **Earlier figures without notice may have counted such runs as successes.**
A model that a client waits for is now made again after one repair delay and not twenty, and a running job's catalogue is repaired without any delay. None of the next six runs had that wait. The two changes were not timed apart.

**One test was changed.** `a_wait_finds_the_few_nodes_that_are_not_silent` required that a wait for the end returns while the model's nodes are paused. It now waits for a commit,
with the same faults and limit, and two new tests check the wait for the end.

## The costs

This is `benches/cluster/local.py` with its defaults, on an idle machine of 32 cores. A star is a wave that took the leader. Every run had `train`'s bits.

| Seconds | Calm | With notice | Without |
|---|---|---|---|
| 5a067cab, 6 epochs | 6.8, 6.5, 6.5 | 11.1\*, 9.2, 10.3 | 14.0, 13.7, 13.4 |
| In turns with it: all but the quick rebuilding and repair | 6.7, 6.9, 7.0 | 11.5\*, 10.3, 10.8 | 75.5\*, 31.4\*\*, 72.3 |
| e8ca773f, 6 epochs | 9.2, 6.4, 6.6 | 12.1, 9.4, 10.8\* | 13.3, 22.3\*\*, 13.7 |
| e8ca773f, 30 epochs | 31.6, 23.2, 22.6 | 33.2, 28.2\*, 27.9\* | 40.4\*, 60.8\*, 34.4\* |

The host was busy during the first run of the last two rows. **The short job's medians have not improved, and miss both targets.** Notice costs it 3 to 4 s, because slices move at once
and their mass is counted again. Without notice, noticing three waves takes 3.4 s, which is already more than the target allows. We did not find out what the run of 60.8 s waited for.

## Local parts

**A replacement.** A job that needs a piece from a machine that is down has the other nodes list their files, at growing intervals. It takes files with the same name, size and sample.
A piece that was parsed before must give the same chunks, and a file that was read in part is read again in full. Starting the ingest afresh would have been simpler, but would cost every machine's work.

**A new leader.** A node's list of its files is now a receipt, and a node that leaves hands its receipts to two others. At first they went to one. In the test that one was paused,
and the job stalled for good. So the leaving node also sends them again whenever one of those nodes goes. Runs that cannot be made again are now kept while their new node is briefly away.

What is left:

- A new job still waits for a machine that is down, even if the count of parts is right without it. [Not waiting gave a wrong model](bugs/local-parts-ignores-down-nodes.md).
- Scoring jobs do not look for a replacement.
- A departed machine's files are adopted only while it is a member that is down, and only if it had at most 2,048.

## The simulator's excuses

It excused any `NotFound` from a job whose copies had been dropped. The error must now name an address at which the archive has the reference's last model. No seed has shown a hidden loss.

In seed 8003693 a replayed submission made a job after the others had ended. It rightly stalled for a damaged catalogue, and its uncommitted blocks counted as a leak.
The simulated user now cancels such a job too.

Two seeds with tight disks (8020190 and 8020276) found a stall. A cache had lost an object, and the look at the archive that comes before dropping it hung. Until its limit of ten minutes, the model was neither
dropped nor rebuilt. It is now rebuilt after one. We kept the limit, because a large model that always missed a shorter one would never be dropped.

## The reservation for weights stays as it is

A class block is only ever held within the bound of its schedule, so one epoch's size puts no limit on the next one's. A smaller reservation could fail an admitted job,
and a tighter bound would change the bits. `--max-model-size` remains the way to reserve less.
