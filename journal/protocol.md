# The protocol: what is recorded, who is believed, and what a failure costs

## The problem

Five promises must hold through any failure, on 1,000 nodes, in code that a simulator can drive and a
person can read. The design we started from has pins by (job, epoch, generation), incarnations compared
at commit, and locations in manifests. Each of those is a second copy of some truth that can drift from
the first. We looked for the fewest mechanisms that would do. These were choices of argument, not of
measurement; the evidence for them is the simulator and the fault harness (`bugs.md`, `fault-checks.md`).

## Locations are not recorded

*Considered:* holders in each manifest, updated by repair. Then every repair is a transaction, and a node
that returns with an old disk must be reconciled with a record that is wrong about it.

*Chosen (fb2c621):* as in GFS, a node tells each new leader what it has, and reports each change under the
lock that makes it. An empty disk, an old one and a restart are then one case: a new session. "A commit
compares each holder's incarnation" becomes "only copies reported in a live session count".

*What it costs:* a new leader must hear from the nodes before it concludes that anything is lost. It waits
one heartbeat if one node is missing (probably its predecessor), and one silence otherwise.

## Copies are numbered, not pinned by generation

Deterministic work writes the same hash twice, so a late removal by hash could hit a live block. Each
write instead makes a file with a new number, and a removal names numbers. The leader stops counting a copy
when it decides to remove it, and sends the order only after a transaction has confirmed its term. So a
late clean-up has nothing to hit. A pin is needed only between a write and its report.

## The leader writes behind

Waiting for etcd at each acceptance and commit would put it on the epoch's critical path. The leader changes
its memory at once and writes behind, one fenced transaction at a time. What can be seen or can destroy
(answers, welcomes, removals) waits for a transaction; laps do not, since computing early is harmless. An
epoch's whole commit, from the last lap through the merge, measured 0.13 s of 14.5 (a33456c).

A transaction with an unknown outcome is simply sent again. It compares a sequence number, so a delayed
copy that arrives after its successor fails.

## Manifests are in etcd

The design has a commit point at a manifest object. But the hashes in it are what a lost block is rebuilt
against, so it is the one thing that must not be lost with two disks. It is in etcd instead, in pages. The
price is about 0.5 MB of etcd for each epoch of the full-size job, until the job is deleted: an estimate
from the record sizes, and the reason why old jobs should be exported and deleted.

## Mass stays where it is tallied

| Option | Why not |
|---|---|
| Mass travels with its block | For `small` it is 32 MB a lap, against 6.4 MB of weights. |
| One tally for the whole epoch, in memory | A failure loses the ring's whole epoch; one ring under steady failures never finishes. |
| Send each batch straight to its merger | One dead merger loses part of every batch, and so the whole epoch. |

Chosen: a batch is open-ended, so that rings can still take laps one at a time, and is sealed after a
twelfth of the epoch's laps. Its tally is saved where it is, with a second copy unless the epoch is ending.
With a hundred rings that is one batch each, and no second copy.

## Rebuilding is `make`

A lost block needs the block before it, which was collected, and so on back to epoch 1; lost normalizers
need their whole epoch. `History::review` walks back from the last epoch and returns the earliest laps
whose inputs exist. The same rings run them, and the result must have the recorded hash. Ingest and warm
starts are driven the same way, so none of the three has recovery code of its own.

## Workers are async code, not state machines

The leader is a pure state machine. A worker's tasks are long chains of reads and writes, and as state
machines they would be several times the size, with the real I/O outside what the simulator runs. They are
async functions over four traits instead, so the simulator also runs the framing, the checksums, the store
and the elections. The first simulated clusters passed 99% of their seeds; `bugs.md` has the rest.

## What we got wrong

- The first real job hung. Listing files started a thread pool, which broke the node's memory limit, and
  the panic's backtrace then deadlocked for want of memory, so the node went on sending heartbeats
  (a33456c). The simulator could not have seen it.
- The same shape again: we had assumed that a node is either up or silent. With a hung fsync it is neither,
  and its ring waited for ever. The fault harness found it. A watchdog now takes such a node out of its session.
