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

## What we chose

A task asks each holder for all its small objects in one request, and sends all its results to a node in
one request (`worker/src/batches.rs`). The receiver syncs the whole batch together. An object is still one
file with its own name, so repair, scrubbing and garbage collection did not change. A batch that fails to
be read is read again object by object, which finds the object or the holder that is at fault.

One file for a whole batch would be five times cheaper again. It would need a second level of garbage
collection, for files in which only some objects are still wanted. After batching, a node's process still
spends nearly as long in the operating system as in its own code, mostly creating and removing files, so
that is the next thing to try.
