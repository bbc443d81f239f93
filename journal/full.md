# The full-size job, and other runs on separate machines

All runs used `benches/machines` (now [benches/cluster](../benches/cluster/README.md)), on virtual machines with 8 cores and 32 GiB. Their traffic went through
tunnels that use the machines' own cores. Each figure is one run. The program was cbc9f23, except where another commit is named, and 393ffc6 for the bad day.

## `full`

400 million rows of 60 non-zeros, 3 million features and 80,000 classes, on 64 machines. Each machine made its own 5.5 GB of the text
beforehand, which is not timed. That text was probably still in the machine's page cache when the job read it.

| | Calm | One machine 3 times slow throughout, and one destroyed at 93 s |
|---|---|---|
| From submission to the tenth commit | **113.8 s** | **120.2 s**, which is 1.06 times as long |
| The first tile | 39.5 s | 35.7 s |
| Epochs | 11.0 s, then 6.6 to 7.4 s | 6.5 to 9.9 s, and 10.0 to 10.7 s from the loss on |
| Fingerprint | 5b9fa45901ef | The same |
| A node's peak memory | 6.9 GB | 8.3 GB |

On the test file, top-1 is 96.4% and the log-loss 0.349.

The calm run's time went as follows. Parsing ended at 5.0 s, the catalogue at 8.7 s, scattering at 11.3 s and assembling at 29.0 s. Loading the slices took until 39.5 s.
A usual epoch had 3.9 s of arithmetic, 1.3 s of waiting for blocks, 0.9 s at its end when few laps were left, and 0.9 s for the commit.
The data was cut into 32 slices with two holders each, and the busiest link carried 170 to 430 MB in an epoch.

A machine's disk grew by 6.0 GB at its peak, and held 5.0 GB at the end. The kernel counted 7.7 GB of memory on one machine. Measured from outside, after both
jobs, the machines held a median of 37% of their memory, which is 12.7 GB and includes the page cache. The leader made 382 transactions and read 985,000 reports.
An etcd member used 4 s of processor time and 64 MiB.

The loss came late, so only three epochs ran without the machine. Each took about 3.5 s more, because no machine was spare and one slice was left with a
single holder. We did not measure a loss at the start. At that rate it would have cost about 1.3 times the calm time.

## An eighth of `full`

50 million rows on 8 machines took 103.8 s, with a top-1 of 96.4%. The fingerprint, e754437256f3, is that of `rotamax train` on one machine with another
kind of processor. So eight times the rows on eight times the machines took 1.10 times as long.

## `fleet` on 1,008 processes

These were **1,008 processes on 36 machines, not 1,000 machines.** Each had one thread and 1 GiB. The job has 20 million rows, 80,000 classes and 3 epochs.

| | Calm | About one process killed or paused every second, for 150 s |
|---|---|---|
| From submission to the last commit | 62.6 s | 185.7 s |
| The first tile | 18.9 s | 161.9 s |
| Fingerprint | `train`'s | `train`'s |
| The leader | 145 transactions, 252,000 reports, 18 s of processor, 57 MiB | Both jobs together: 624 transactions, 56 s, 59 MiB |
| An etcd member | 4 s of processor, 97 MiB | Both jobs together: 10 s, 97 MiB |

**Under those faults ingest made no progress until they stopped,** so the second run says little about training under faults.
[ingest-at-scale.md](ingest-at-scale.md) has the cause and the fix.

We ran both again with that fix, at f36a64e, on 36 other machines. The calm run took 56.0 s. With 65 processes killed or paused during the job, it took
**65.3 s, which is 1.17 times as long**, and its first tile came at 29.4 s. Both had `train`'s fingerprint. Over the two jobs the leader made 244 transactions and used
38 s of processor time and 59 MiB, and an etcd member used 8 s and 127 MiB. The leader was not among the processes that were hit.

More processes do not make this job faster. The planner gave it at most about 240 of them, and one machine with 8 threads trained it in 50.8 s.
With 28 processes sharing 8 cores, the planner's estimates of their speed were also poor, and the calm run's second epoch took 19.7 s.

## A bad day on 36 machines

Each machine ran one node with one thread and 1 GiB, on `fleet`'s data for 10 epochs. The calm run took 54.0 s. On the bad day two machines were 3 times slow and
one link was held to 200 Mbit/s throughout. One machine was destroyed at 26 s, three were paused for 5 s at 37 s, and three were cut off for 8 s at 50 s.

It took 88.8 s, with `train`'s fingerprint. That is **1.65 times** the calm run, and about 1.57 times without the 4 s in which the job reported that blocks were
out of reach. **The target of 1.3 is missed.** The 35 s were lost here:

| Where | Seconds | Cause |
|---|---|---|
| Ingest | 10 | Every example block needs sections from the node on the slow link, and two reads from or by it timed out |
| Epochs 2 and 3 | 10 | The planner cut the data again twice, so that every node loaded other example blocks, and a machine was destroyed |
| Epochs 4 and 5 | 8 | The pause and the partition. Both copies of some class blocks were cut off, and 41 blocks were rebuilt |
| The other six epochs | 6 | Fewer nodes were in use |

## What to try next

- Ingest is now a third of `full`, and is the part that suffers most from faults. A node with a slow link should parse and assemble less.
- The planner gives every slice the same number of holders, so one lost or slow node makes it cut the data again or leave healthy nodes idle.
- A slice's holders could keep a class block's last version in memory, so that cutting off both of its disks costs no rebuild.
