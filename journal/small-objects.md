# Saving thousands of small class blocks

## The problem

A class block holds the weights of 32 classes, and is stored as one object. With dense weights a block
takes megabytes. With the sparse weights of real listings it takes about 21 KB, and 80,000 classes make
2,500 of them. Every epoch reads each block and saves it again on two nodes.

On five machines of 8 cores and 2.5 million listings, an epoch took 0.9 to 1.2 s, of which 0.2 s was
arithmetic. `train` on one of those machines took 0.6 s. The leader received 61,000 to 67,000 reports in
the job. We first suspected the planner, which used four of the five nodes, but `--rings 5` was no faster.
Then we moved the nodes' folders to tmpfs, and the job fell from 11.7-13.9 s to 9.5-10.0 s. So the cost
was per file, and a good part of it was the disk.

## What a file costs

These are the seconds for 1,000 files of 21 KB on one of those machines (ext4):

| Way of writing | Write | Remove |
| --- | --- | --- |
| One at a time, with an fsync of the file and of its folder | 0.31 | 0.10-0.12 |
| All written first, then all synced, then one fsync of the folder | 0.10-0.15 | 0.10-0.12 |
| All in one file | 0.02 | 0.013 |

## What we tried

| Change | `train` | Cluster | Cluster, `--rings 5` |
| --- | --- | --- | --- |
| None | 8.1, 7.8 s | 11.7, 13.9 s | 14.6, 13.9 s |
| Batches of reads and writes (other, slower machines) | 14.3 s | 11.2 s | 9.6 s |
| Batches, and 4 class groups a thread in place of 12 | | 11.2 s | 9.2 s |

The second row is a single run of each, so only its large ratio means anything: the cluster went from
0.6 of `train`'s speed to 1.3-1.5 times it. Fewer class groups made no clear difference, and we left that
constant alone.

## Writers took the threads of the tiles

After batching, threads still waited for half of each epoch on eight machines. A save does not count against a node's
window of stages, so we first blamed the leader's latency. The cause was on the node. Tiles, reads and writes share one
pool of threads that may block, and every save took one of them while it waited for its fsync.

Now two threads write all small objects, and each takes as many batches as are waiting, as a database's group commit does
(`worker/src/store/group_commit.rs`). On eight machines an epoch fell from 0.7-1.0 s to 0.5-0.8 s, and the job from 10.6 s to 8.9-9.8 s.

## Batches of reads and writes

A task asks each holder for all its small objects in one request, and sends all its results to a node in
one request (`worker/src/peer_client/mod.rs`). A batch that fails to be read is read again object by object, which finds the object or the holder that is at fault.

## One file for each object was still too slow

Creating the files still took about half of such an epoch. In the sixth epoch on eight machines, the last stage ended after 0.31 s
and the last block was saved after 0.63 s. It gets worse after the first epochs, because those machines have ext4 without a journal,
which searches past every recently deleted inode for each new file. With the nodes' folders on tmpfs, five machines take 6.9 s (8.4 s in
their first job), where they take 10.3 to 11.7 s on their disks.

So the objects of one group commit had to share a file, which we call a **pack**. We timed four layouts with a short script, on ext4
without a journal and on a busy machine. It saved 1,000 objects of 21 KB durably, a group at a time, and removed the 1,000 before them.
These are the medians of 15 rounds, in milliseconds. Only the third layout was then built into rotamax.

| Layout | Groups of 32: write | Remove | Processor time | Groups of 8: write | Remove | Processor time |
| --- | --- | --- | --- | --- | --- | --- |
| A file for each object | 160 | 95 | 132 | 380 | 147 | 260 |
| A pack with one name, which would need an index | 41 | 8 | 23 | 237 | 19 | 167 |
| A pack with a hard link for each object | 57 | 13 | 44 | 274 | 29 | 191 |
| SQLite, with a write-ahead log and full syncs | 84 | 89 | 135 | 113 | 92 | 144 |

Most of what remains with either kind of pack is the fsyncs of each group. SQLite needs only one for a group, so it writes small groups
fastest. But its removals are slow, its file does not shrink, the simulator could not run it, and damage to one page could lose many objects.

## What we chose: hard links and holes (fd1af38)

The pack with an index is a little faster, but it needs three mechanisms that hard links make needless.

| Need | With an index | With hard links |
| --- | --- | --- |
| Finding an object | A header, read from every pack at the start. A flipped byte in it loses the whole pack | The name gives the offset and the length. A flipped byte costs one copy |
| Forgetting one object | A log of removals, or else a damaged copy is counted again after a restart | Removing its name |
| Reclaiming a pack that is partly garbage | Copying the rest to a new pack, which needs free disk just when there is none | Punching holes, which needs no copy |

So a copy costs the budget exactly what it did before, and the leader knows nothing of packs. The fault tests still see one name come and go
for each copy. With an index they could not have learned what was in a pack that was removed before they read it.

Three rules keep this safe (`worker/src/store/mod.rs`):

- A hole is punched only after the folder has been fsynced. Otherwise a power loss could bring back a name whose bytes are gone, and the leader would count it as a copy.
- Garbage counts against `--disk` until its hole is punched. A node punches any missing holes when it starts, and its scrubber tries again after a failure.
- When one copy in a pack is found damaged, the others are checked at once, because one fault may have hit several.

The simulator checks the first two. With the fsync left out, 18 of 20 seeds fail, and so do 18 of 20 when some holes are skipped. Packs that are partly garbage are
common there: 1,500 seeds wrote 33,799 packs and punched holes 11,332 times.

The price is that a node's folder must be copied with a tool that keeps hard links, and that file sizes no longer add up to the disk used. We fell into that
trap ourselves: after a restart, the default `--disk` counted a pack once for each name (fixed in f5b0f90). On a file system without
hard links or holes, each object gets its own file and two fsyncs.

For 2.5 million listings on four local nodes of two threads, the nodes' time in the operating system fell from 26.2 s to between 16.6 and 20.2 s. The first figure is
a single run, and the machine was too busy for wall times to mean anything. Every save of up to 128 KiB now takes this path, so ingest's small objects share packs too.
We left `train` alone, because its model folder has only 25 files for this job.

## The leader's cost for each object (1b210b8)

Several times a second the leader compares the copies that exist with those that are wanted. It looked each object up in two trees, looked each copy's node up by name,
and built a set of machines for each object. Now `leader/replicas.rs` lists only the copies of nodes that are up, each with its machine, and the comparison is one pass
over two sorted lists. Digests are compared by their first eight bytes before the rest.

| Processor seconds in the same job, from samples at 150 Hz | Before | After |
| --- | --- | --- |
| Comparing the copies | 0.28 | 0.07 |
| All of the leader's loop | 0.91 | 0.55 |
| Opening copies to read them. A reader now keeps its pack open | 0.35 | 0.13 |

The leader gets 15,000 to 17,000 reports in the job on five nodes of 8 threads. Writing the lists of class blocks to etcd and to its replicas
hardly shows in the profile, and the next epoch does not wait for it, so we left it alone.

## What is left

With 40 threads a group of laps has only about five class blocks, and a node writes about 200 packs in an epoch. Each takes about 0.6 ms of processor time, mostly for its
three fsyncs and its inode. In all, writing, reading and removing objects takes about 7% of the nodes' processor time.

We tried letting a light batch wait up to 5 ms for others (256ab35), and also up to 20 ms. The packs on a node at the end of the job fell from about 260 to about 200 and 150, but neither
the time in the operating system (18 to 23 s without, 20 to 24 s with) nor the wall time improved, so we removed it. Fewer and larger groups of laps would reduce this cost at its source.
