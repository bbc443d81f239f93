# What a node's process costs

`--memory` is judged by peak resident memory, with the mapped program counted. The protocol sets
24 MiB aside for all that it does not plan itself. Measured on the release build of 9270672:

| | Peak resident | Of that, the program and libc | What `RLIMIT_DATA` counts | Addresses |
|---|---|---|---|---|
| A worker, idle | 14.3 MiB | 13.3 | 1.0 | 24.4 |
| A worker, after a tiny job | 16.0 | 14.7 | 2.9 | 26.8 |
| The leader of 24, after that job | 17.8 | 15.3 | 4.5 | 27.9 |
| The leader of 1,000, idle | 32.9 | 15.4 | 19.4 | 42.9 |

The program is nearly all of it: one binary holds Parquet, S3, TLS and gRPC, and the kernel maps the
neighbours of each page that is touched. Those pages are shared by all the nodes on a machine. A
leader adds about 16 KiB for each node, so beyond some 400 nodes it needs more than the 24 MiB.

glibc's defaults would reserve 64 MiB of addresses for each thread's arena, and Rust's would give each
thread a 2 MiB stack, which `RLIMIT_DATA` counts in full. So there is one arena, a fixed threshold for
mapping, 512 KiB stacks, and a pool of the arithmetic threads plus six. Twelve full nodes of 64 MiB (the
test build, whose program takes 3 MiB more) peaked at 60.5 MiB resident and 75 MiB of addresses in the
five that we read, and six such nodes finished a job under an `RLIMIT_AS` of 80 MiB.

`RLIMIT_DATA` does not count the program, so it catches only a gross overrun. Tests read the peak too.

## Saving a block

Each lap ends by saving 6.5 MB on two nodes. A throwaway script had 24 processes save and remove such
files on one virtual disk (ext4, load 13):

| | MB/s, flat out | Processor time a file, at 600 MB/s in all |
|---|---|---|
| **Write in 128 KiB pieces, fsync, rename, fsync the folder; unlink** | 1,719 and 1,485 | 4.5 and 4.8 ms |
| The same, in one write | 1,428 | 7.4 ms |
| Overwrite a removed file instead of making a new one | 2,246 | 2.7 ms |
| `O_DIRECT` | 876 | 1.2 ms |

An epoch of `small` saves 3.2 GB, so the plain way costs each node a tenth of a second of processor
time, and keeps the disk busy for two seconds. Reusing files would save 40% of the first and 30% of the
second, but a removed file must stay readable by those who have it open, so it would need reference
counts. We kept the plain way. Unfinished files have temporary names rather than `O_TMPFILE`, which
some file systems lack; a node removes them when it starts.

## 24 MiB was not enough

On 16 separate machines of 96 MiB, with three users' jobs, queries and exports at once, four nodes peaked
over their budget, the leader by 3.2 MiB. Example blocks that were kept for reuse filled the budget to the
last byte, so a node was always as full as it could be, and the mapped program left 9 MiB for all the rest.
Now unused blocks never take the reserve for queries, the heap is trimmed twice a second, and a node of
86 MiB or more keeps 32 MiB for the process.

## Ports for `cluster up`

`cluster up` chooses ports some time before its processes listen on them. A ledger of links in `$TMPDIR` keeps one user's clusters apart,
but two clusters with different users or different `TMPDIR`s have different ledgers, and both could find the same port free.

- One ledger at a fixed path would still not cover two users, unless every user could write to it.
- Passing listening sockets to the children does not work for etcd, which opens its own.
- **Chosen:** `cluster up` keeps each new port bound, without listening, until it returns. It binds without `SO_REUSEADDR`, so a second
  reservation fails, and sets the option afterwards, so that the node or etcd can still listen there.

The ledger stays, because it also protects the port of a node that is down. `rotamax.ray` still only probes, at random among 4,000 places,
because its ports are chosen by one Ray task and used by another process.
