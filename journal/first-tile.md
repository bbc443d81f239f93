# From the numbered features to the first tile

## The problem

For 50 million listings on eight machines of 8 cores, the features were numbered after 4 s, and the first tile ran after 15.6 s.
The time between was spent on moving rows: into example blocks, to a second disk, and to each replica of their slice.

To see why, the leader now logs the start and the end of each task (`ROTAMAX_LOG=info,tasks=debug`, 9f82c72), and we sampled each machine's
counters twice a second. While example blocks were assembled, a machine sent 250 to 450 MB/s, which is all that its link gives.
Its programs used about one core of eight. So the step takes as long as its bytes do, and there is processor time to spare for making them fewer.

The machines are virtual and uneven. Every comparison below was made on one set of machines, but most are single runs.

## Fewer bytes in a row (a33da0e)

A listing has 14.5 non-zeros. It took 90 bytes in an example block, and 96 on its way there.

| Part of a row | Before | After | How |
| --- | --- | --- | --- |
| Header | 18 | 5 | The class and the length are varints, a weight of 1 is left out, and the squared length is computed when the block is loaded |
| Feature numbers | 43.5 | 43.5 | |
| Values | 29 | 16.5 | Each is a multiple of the row's unit, and the largest is 127 units |

A row in which some value is below 4 units keeps four decimal places, so a small value is never rounded away. Only values that ingest computes itself are
rounded. Those of a LIBSVM file are stored as they are given.

Tiles already rounded values to 10 or 12 bits, so that a non-zero fits in one 32-bit word with its feature number. With more than 4 million features it took two
words. Allowing 8 bits makes it one word up to 16.7 million features, which covers the default of `--max-features`.

| On eight machines | Before | After |
| --- | --- | --- |
| 50 million listings: assembling | 5.3 s, 6.3 s | 3.9 s, 3.7 s |
| 50 million listings: first tile | 15.6 s, 14.4 s | 11.9 s, 11.5 s |
| 50 million listings: top-1 and log-loss | 90.15%, 0.531 | 90.16%, 0.530 |
| `kernel`: top-1 and log-loss | 45.74%, 2.808 | 46.04%, 2.805 |

We did not try compressing the stream. It would also cost processor time on fast networks, and would save no memory. Feature numbers of two or three bytes, chosen one by one, would
save about 8 bytes more by our estimate, but could not be decoded with vector code.

## Example blocks are stored where they will be used (3c22712)

A node used to assemble whichever example blocks came next, so a replica found a quarter of its slice on its own disk with eight machines, and a 32nd with 64.
Now each node assembles one run of consecutive blocks, and the next node on the hash ring has their second copies. A node that has finished helps the slowest.
The planner lays the slices round the ring in the same order.

We had held this back for fear of partitions, because the nodes that have a block in memory are now the nodes that have it on disk.
If both are cut off, training waits for them, where it might have loaded the block elsewhere. We accept that wait: no data is lost, and every job gains.

## Ordering the classes (cab6f96, 87a3468)

For 2.5 million listings on five machines, the example blocks were ready 0.5 s before the order of the classes, which one node computes.
It splits the classes in two again and again, and each split read every feature that any two classes of the whole data set share.
Now each split first drops the features that only one of its own classes has, and renumbers the rest. Small splits then have short profiles and small tables.
The splits took 0.66 s of processor time in place of 1.26 s. The same commit also sorts a split's classes once, and not in every iteration.

| Top-1, log-loss | Before | After |
| --- | --- | --- |
| WordNet from text | 58.44%, 2.007 | 58.55%, 2.004 |
| WordNet from `.svm` | 54.53%, 2.239 | 54.50%, 2.237 |
| Places | 46.18%, 4.134 | 46.36%, 4.086 |
| 2.5 million listings | 88.70%, 0.710 | 88.75%, 0.709 |

## Lost packets (43d6068)

In most steps a few tasks took 0.2 to 0.4 s longer than the rest. One machine counted 1,051 recoveries from lost packets and 58 timeouts in four jobs, and Linux waits at least 200 ms in a timeout.
With a least timeout of 10 ms for the whole machine, the time from an epoch's last stage to its commit was 0.2 s in three epochs of one run, against 0.3 s in the run before. That is weak evidence,
but the change is one socket option. The program asks for 20 ms. CUBIC in place of BBR made no difference that we could see.

In many runs one stage of an epoch took 1.05 to 1.16 s, where the usual one takes 0.05 s. A connection whose first packet is lost waits exactly one second, and one machine had counted 15 of those.
A caller now begins a second attempt after 40 ms, and a third after 250. We did not see a stage of that length again, but we looked at only three epochs, and one of them had a merge of 0.93 s.

The second copy of a slice's normalizers now goes to the slice's other replica, which had to fetch them before. Opening an epoch fell from 0.08-0.09 s to 0.03-0.04 s.

## A trap in measuring

A node keeps a job's indexed example blocks after the job ends. The same job submitted again loads in 0.03 s, where a new one takes 0.55 s, so repeated runs flatter the cluster by a tenth on a small job.
Time a new cluster, or give each run another `--seed`.

## Not built

- Indexing example blocks while others are still being assembled. It needs the schedule, which is ready only 1 to 1.5 s before the last block.
- Assembling while other chunks are still being scattered. An example block has rows of every chunk, so its sections would have to be collected in advance.
