# Draining nodes

## The problem

SIGTERM is how a spot machine gives notice, and it ended a node at once. Every object has two copies, so machines that
go together take some objects with them. On 12 nodes with one finished and one running job, killing six and deleting
their disks left 43 objects with no copy.

## The choice: a leaving node's copies stop counting as saved

They can still be read. That one rule, in `Replicas::is_saved`, does most of the work:

- Repair finds the objects short of copies, and replaces them as it would lost ones. It skips the repair delay, and
  takes first the objects that no staying node has.
- A commit and a submission wait for copies on staying nodes. So a save that was on its way to a node when the node was
  declared drained cannot become the only copy of something that a client is told about.
- Nothing that a job wants is removed from a leaving node, so a drain that fails has removed nothing.

Membership offers a leaving node for no slice and no new copy. Training gives it up as it would a lost replica, and the
node that takes over can copy from its memory. The stages and the steps of ingest did not change. Temporary files get
one copy, after all the others, so that steps need not run again.

The other designs below were reasoned about and not built, so they have no figures.

| Question | Choice | Why not the other way |
|---|---|---|
| Where is a drain remembered? | In the node's process, which tells each leader | A record in etcd must be tied to a process, or a restarted node would stay drained. And a node that gets SIGTERM without a leader could not write it. |
| Are copies moved by a queue of their own? | No, by repair | A list made when the drain begins misses the saves that arrive later. |
| When does a leader resign? | Last, once no last copy is waiting | An election stops the copying, and the next leader may get its notice a moment later. |
| When do slices move? | At once | Waiting for the epoch's end would save that node's stages, but an epoch can be longer than the notice. |
| Is a drained node forgotten when it goes? | No | During a rolling restart, jobs that need its memory or its local parts would be refused or fail. |
| Does a drained node exit? | Only after SIGTERM | A supervisor would start it again, as an ordinary member. |

**The records' replicas.** A leaving node stops being a candidate. The start of a drain rewrites the node's record, and
the word "drained" is held until the replicas have that change. Only staying nodes count by then.

**When waiting is of no use.** The leader gives up at once if no node stays, or if every staying machine already has
what it can take. It waits a repair delay for full disks, and five failure timeouts if copying makes no progress. A node
without a leader waits as long as an election can take. A leader that is ending lingers for two heartbeats, so that a
cluster which is being stopped hears from it.

## Measurements

Twelve nodes of 256 MiB with links of 1 Gbit/s, as processes of a debug build on one machine of 32 cores. Other work kept
its load above 200. There is a finished job and a running one, each of 400,000 rows and 1,000 classes. The leader and
five random nodes get the signal together, and their folders are deleted when they have ended.

| Signal, and the running job's state | On the six disks | Until all six have ended | Result | SIGTERM to the other six |
|---|---|---|---|---|
| SIGKILL, training | | | 43 objects have no copy | |
| SIGTERM, training (3 runs) | 57 to 59 MiB | 0.91, 0.94 and 0.95 s | Both jobs have `train`'s bits | 0.91 to 0.95 s |
| SIGTERM, loading (2 runs) | 166 and 180 MiB | 1.16 and 1.23 s | Both jobs have `train`'s bits | 0.88 and 0.96 s |

These disks are nearly empty, so the figures show the fixed cost: a few reviews and one election. A real drain is bound
by the links. By arithmetic, 20 s at 300 MB/s move at most 6 GB from each node. That was not measured, and neither was
what a drain costs the running job.

The simulator gives notice to random nodes or drains them, and cuts many of those drains short. In seeds 0 to 11,999,
1,016 nodes were drained and lost their disks, and 676 of them were checked for a last copy. No promise was broken.

## On Ray

Each node's keeper asks Ray once a second which machines are draining, and sends SIGTERM if its own is. It then leaves the
node down. Ray has only a private call for that list.

## What is left

- A leader that resigns takes the present epoch and any unfinished ingest with it, as in any election.
- An upload that has not been submitted is not handed on. Its client sends those pieces again.
- While any job has yet to store its local parts, no node is declared drained, even one that has none of them.
- An etcd member is not moved.

## A request that outlived its node

One of 36,000 new simulator seeds (7000752) hung. A request had passed the check of its nodes' incarnations, and waited for the next review. Two of its
nodes restarted before that, so their new processes were drained, and nobody switched them off. The review now checks the incarnations too.

## Exact rules of release 0.11.0

- Among nodes that are all under notice, as after a restart of the cluster, those that were stopped earlier count as the safer
  ones. Those that have only had SIGTERM come before those that `cluster drain` has drained. But either kind may be the one that
  goes, so each finished model and each upload then keeps an extra copy on the node that was drained first, if that has room.
- A drain waits while any job has yet to read its `--local-parts`, even if the node is down. It exits with status 3 if that
  reading has stopped.
