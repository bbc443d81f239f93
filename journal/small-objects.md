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
(`worker/src/group_commit.rs`). On eight machines an epoch fell from 0.7-1.0 s to 0.5-0.8 s, and the job from 10.6 s to 8.9-9.8 s.

## What we chose

A task asks each holder for all its small objects in one request, and sends all its results to a node in
one request (`worker/src/batches.rs`). An object is still one file with its own name, so repair, scrubbing and garbage collection
did not change. A batch that fails to be read is read again object by object, which finds the object or the holder that is at fault.

## What is left

Creating the files still takes about half of such an epoch. In the sixth epoch on eight machines, the last stage ended after 0.31 s
and the last block was saved after 0.63 s. It gets worse after the first epochs, because those machines have ext4 without a journal,
which searches past every recently deleted inode for each new file. With the nodes' folders on tmpfs, five machines take 6.9 s (8.4 s in
their first job), where they take 10.3 to 11.7 s on their disks.

One file for a whole group would remove that cost on any file system. We did not build it. It needs garbage collection for files
in which only some objects are still wanted, and it changes the documented layout of a node's folder, against which the fault
tests check that every confirmed object is on two disks.
