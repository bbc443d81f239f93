# Copysets

## The problem

A job saves each object on the node that made it and on one of that node's followers. So a finished model had a dozen different pairs
of holders among twelve nodes, and most sets of four lost disks took both copies of something.

## The choice: gather a model after its job has ended

Repair moves the class blocks, the normalizers, the catalogue and the schedule to a few copysets: one for each 32 MiB, and at most one
for each four nodes. Training and ingest are unchanged. The example blocks stay, since the model answers without them.

| Option | Why not |
|---|---|
| Fixed partners for every second copy | By arithmetic, six pairs among twelve are still hit by 9% of pairs and 52% of fours. One link would carry all of a node's second copies. |
| Cut the ring into fixed groups | One node that joins shifts every group after it, and spot machines join all the time. |
| **The first machines after a point on the ring** | Chosen, and the only one built. |

An archived model is not gathered. Nor is one that is being read, or any while a member is down, and no disk is filled beyond a quarter.
The price is that fewer nodes answer a model's queries, which was not measured.

## Measurements

Twelve nodes with links of 1 Gbit/s, as processes of a debug build. The job had 400,000 uploaded rows and 1,000 classes, with three seeds
of data. Ten seconds after it, the copies were listed, and every set of disks was tried on that list. A set destroys the model if it has all
copies of part of the catalogue, or of both an example block and something that is computed from them.

| | Before | Gathered |
|---|---|---|
| Pairs that destroy the model | 9.1, 12.1 and 10.6% | 1.5% each time |
| Threes | 29.5, 35.9 and 33.2% | 4.5% |
| Fours | 60.0, 66.7 and 65.3% | 9.1% |
| On the fullest disk, but for the leader's | 14 to 15 MiB | 21 MiB |
| From killing that node until nothing is to be repaired | 3.40, 3.63 and 3.60 s | 3.38, 3.64 and 3.61 s |

Three of those seconds are the repair delay, so this model is too small to show a cost. All of a copyset's bytes come from its one
survivor. By arithmetic, each 32 MiB adds a quarter of a second at 1 Gbit/s.

## What else changed about lost objects

Data that the nodes had read from files is now read again once it has had no copy for a minute, even if nothing needs it yet. Before, that
waited until its nodes were forgotten.

`wait` fails for a job that is done and shows an error. It holds while the model is being rebuilt, or has been out of reach for a minute.
At first it held for any outage, but a test with 22 of 24 nodes paused requires that it returns. So in the first minute of an outage a job
that is done is still a success.
