# Two billion whole listings

**The problem.** `whole` has 2 billion rows, and must train in five minutes on 128 machines. Each has 8 cores, 32 GiB of memory and 25.5 GB
of free disk beside its 6.5 GB of input. With that load on four machines, release 0.5.0 refused the job: it wanted 49 GiB of disk on each.

All runs on separate machines were on virtual ones, whose links are tunnels that use their cores and whose speeds differ by up to four times.
Each set of machines was borrowed to answer one question:

1. How fast are the disks and links, and which step takes longest? 4 machines of 8 cores.
2. What do mirrors and the sparing of slow nodes gain? 32 machines, because only about one in sixteen is slow.
3. Does a limit on a node's reads end the stalls? And does ingest hold up with 128 nodes and 30,000 chunks? 32 machines of four nodes each.
4. The last question again after the mending, and with a drain. 104 machines of 2 cores, each with a quarter of the load, memory and disk.

**The roofline.** A row takes 567 bytes in its chunk, 154 in the term lists, 47 in the ranks and 383 when it is stored. A machine therefore sends about
16 GB, which takes 55 to 60 s. One TCP stream carried 60 to 80 MB/s, six to one peer 110 to 155, and nine to three peers 210 to 360.
A fresh page cost 1.2 to 2.2 s a GB, and a huge page that had just been freed mostly 0.04. Training took 10.5 core-microseconds a row in each epoch, or 23 s.

## The disk

| Change | Bytes a row that it frees, by arithmetic |
|---|---|
| A value of text or of a table takes at most two bytes, where four were reserved | 500 |
| The runs need room beside only one copy of the blocks. If the disks are short, the other copies wait until the runs are gone | With the next two, about 1,500 |
| The term lists go before the runs fill the disks | |
| Ingest uses the room that is kept for the blocks, the normalizers and the weights | |
| While the rows are scattered, the indexes and the ranks count as measured. Doing that for assembling too made `submit` admit jobs that `plan` refused | 150 |

400 million rows on 104 nodes now reserve 485 GiB, which is 1,302 bytes a row, where 62.5 million had reserved 3,386 a row. Once the data is stored, its real size replaces the bound.

Reading the files a second time, to replace a block whose copies are all lost, needs nearly as much again. We could have made that reading lean, by scattering only
the lost blocks' rows. By arithmetic that still needed 1,350 bytes a row, so it was not built. That room is reserved if there is enough, and otherwise the job is admitted without it and has a warning.

We first meant to admit the job on trial, by the one byte that a value nearly always takes. But a job on trial that loses nodes is deferred, and drops the parsed rows of machines that are leaving.

## Mirrors

A block's second copy went over one link, to the next node, and a pair of machines is slower than one machine with many peers. So the second holder can assemble the block itself,
from the runs. The bytes are the same. These are seconds of assembling on 32 machines, in turns:

| | Sent to the next node | Mirrors |
|---|---|---|
| 200 million listings | 5.0, 4.6, 4.8, 6.0 | 4.3, 4.6, 3.5 |
| 200 million whole listings | 22.5 | 19.9 |

We had expected twice that gain, but each machine's own link binds soon after the pair's. A slow machine must also send its runs twice.
And where the cores bind, mirrors lose. With 25 million listings on 32 one-thread nodes of one idle machine, the first tile came after 179, 173 and 159 processor seconds with them (0337379f), and after
158, 154 and 159 without (49847d36). So they are used only on nodes of at least four threads, none of which is known to be slow, or if the disks lack room for the second copies now.

## Stalls

Nine steps on a node each read from 16 peers at once. Packets were dropped, and a few reads stalled for seconds, so counting had a median step of 0.6 s and took 2.4 to 4.4.
A node's steps now share one limit. 200 million listings on 32 machines, in turns:

| Reads at once | Counting, s | Assembling, s | From the end of parsing to the first tile, s |
|---|---|---|---|
| 144 | 2.2, 2.9, 1.7 | 4.4, 5.2, 4.6 | 8.2, 9.6, 7.6 |
| 16 | 1.4, 0.9, 0.8 | 3.7, 3.7, 3.6 | 7.8, 6.2, 7.4 |
| 6 | 1.1, 1.2, 1.2 | 4.8, 3.7, 3.7 | 7.6, 6.8, 6.7 |

The limit is four more than the threads. Large reads also take their page faults off the network's threads, and a large node has more threads for blocking work. Neither was timed alone.

## One timeout was enough to wreck a large ingest

On 128 nodes, 500 million rows took 189 s to ingest. A single read that timed out made a node "hard to reach" for good. All its objects were then copied elsewhere at once, 9,731 in ten seconds, which made more reads
time out. The leader looked through all 30,000 sources after every report, which took its whole core. The spared nodes' disks stayed empty, and 87 steps failed on the others' full ones.

Now a link must fail twice, and is forgiven in time. At most 128 MiB of a node's objects move at once. A long list of sources is looked through less often, and a step starts only where its blocks fit.
The next run, on 104 machines, had no failed step and stored its data after 117 s. It had other machines, so the changes were not timed one by one.

## Slow machines

On 64 machines the median one parsed for 1.6 s and the slowest for 5.9, and every later phase waited for the slowest too. So a node that parses at under half the median's speed, or whose link keeps the others waiting,
is quarantined until the job has been placed. At most one node in twelve is. It still scatters its own rows. **This gain has not been measured,** because the machines of the comparison had no such node.

## A drain

13 of the 104 machines were given notice just after admission, and were not replaced. They handed on their rows and left after 100 s. The data set and the first epoch had the calm run's hashes.

| | Data stored | First epoch |
|---|---|---|
| Calm | 117 s | 58 s |
| With the drain | 157 s | 95 s |

Two slice replicas no longer fitted in memory, and the first epoch ran with one, on only 63 nodes.

## What is left

- The links are idle while the nodes parse and scatter. Overlapping those phases with the exchanges could save about a sixth of ingest.
- Two bytes for the commonest features would save about 6% of the traffic, and so would shorter entries in the term lists.
- A leader that is elected after machines have left with their local parts cannot list those parts, and so cannot adopt the ingest.
- A warm start still takes about 8 bytes for each feature on one node, and numbering about 500 for each class.
- The weights' reservation is a hard bound, so it does not shrink after an epoch.
