# Reading at the rate of the store

## The problem

The brief's job has 39 GiB in 1,024 CSV files. On 64 machines, `curl` fetched them from MinIO on eight more in 23.7 s. A `run` of 256 nodes had parsed them
only 53.1 s after its start, and its cores were idle for 82% of the parsing. So the processors did not bind, as we had guessed they would: a node parses its share in about 3 s.

| Seconds | What ran | Why it took so long |
|---|---|---|
| 0 to 5.0 | Meeting and pinning | All had joined after 2.9 s. The leader fetched the first 16 KiB of every file, only to pin its name and version |
| 5.0 to 9.6 | Listing | One node fetched those starts again, to see whether the files can be cut |
| 9.6 to 47.8 | Parsing | 27 requests for each file |
| 47.8 to 53.1 | One piece | It waited for the store. Two others had waited for 14 and 25 s earlier on |

Two nodes were then taken for slow ones and spared, although they had only waited for the store.

## What a request costs

We ran eight MinIO servers without parity on one machine, and fetched 1,478 MB in ranges of each size. Each cell has two runs.

| Range | Requests | The servers' processor seconds | MB that they sent, to each other too |
|---|---|---|---|
| 1.9 MiB, as the nodes asked | 765 | 10.5, 10.2 | 3,456 |
| 2 MiB, aligned | 729 | 9.0, 9.7 | 3,341 |
| 4 MiB | 366 | 5.4, 6.1 | 3,016 |
| 8 MiB | 186 | 3.5, 4.0 | 2,847 |
| 16 MiB | 108 | 3.0, 3.1 | 2,774 |
| Whole files | 36 | 2.6, 2.8 | 2,773 |
| Only the first 16 KiB, 12 MB in all | 720 | 7.1, 7.1 | 686 |

**Any request costs 10 ms and moves 0.9 MB between the servers,** however little it asks for. That explains the listing: its 0.9 GB passed through the one server that the node talked to.
We had guessed that ranges aligned to the store's blocks of 1 MiB would avoid the cost. They do not.

## Long requests

| Option | Outcome |
|---|---|
| Larger extents | Not built. A parser cannot begin until its first extent is whole, and memory would be taken back in large lumps. |
| One download that the parser pulls | Not built. Nothing would be fetched while it computes, and nothing kept for a second reading. |
| Adjacent extents share a request, and each is handed over as it arrives | Chosen. A request has up to 24 MiB, which is a usual piece. |

The cut at a piece's end is now looked for when the reader comes to it, so the bytes are wanted in the order in which they arrive.
With three nodes and 493 MB, the store's processor time until counting began fell from 4.6 to 2.4 s, and its bytes from 1,233 to 980 MB.

Only nodes join extents. They are many, and each has a spare step to hide a wait. `train` and the transfers of models are bound by their connections, and keep eight short requests under way.

Larger pieces for all but the last third of the objects would save two more requests for each. With three nodes the store sent 965 and 970 MB in place of 979 and 972, and took 3.4 and 3.0
processor seconds in place of 3.4 twice. That is too little, so "Cut all but the last objects into larger pieces" was reverted.

## The listing

Pinning needs no formats, so it looks into only the first 16 objects, to see that they can be read.

| Option for the job's own listing | Outcome |
|---|---|
| Spread the looks over the nodes | Not built. It would still cost the store 1,024 requests and the job another round of steps. |
| Leave files whole where each thread has several | Not built. It does not help 1,024 threads, and heavy rows would have a long tail. |
| Cut by the name, and have each piece check the file's start | Chosen. A table's piece fetched that start anyway, for its header. |

If the start shows UTF-16, a title, compression or Parquet, the file's first piece reads all of it and the others nothing. The first 16 are still looked at, and if one of those belies its name, all are.
Files whose names give no format, such as `.txt` and `.tsv`, are looked at as before.

## The last pieces

Late steps were not repeated while any step of the job waited for its file, which guards against hung file servers. But a piece that is late in a bucket is always waiting.
Its usual time is no guide either, since that is mostly spent in the queue. So a piece is repeated once seven eighths of the readers have ended, and it has since taken longer than the quickest reading did.
With one request that is never answered, the file was asked for again after 5.7 s in place of 30.1.

A reader could instead repeat its own slow request. That was not built: it cannot tell a stuck connection from a buried store, which a thousand repeats would bury deeper.

Each step now also reports how long it waited for the store, and that is left out when slow nodes are sought.

## Meeting on a slow store

One run of 1,024 nodes took [107 s to meet](crowd-on-machines.md#what-is-left). A node that found no job waited for at most 2.1 s, and then checked the state itself, with about 25 requests.
With 200 processes and a mock that serves 100 requests a second, all 200 did so. A node's turn now grows with the square root of a rank that it draws, and with the time that its last request took.

| The others' looks are spread over | Job pinned after, s | Reading began after, s | Requests |
|---|---|---|---|
| (Before: no turns) | 44.5 | 77.2 | 7,661 |
| The time that they have waited | 8.6 | 44.0 | 3,563 |
| 12 times their last look | 3.4 | 22.4 | 2,224 |
| The same, and the first eight turns come early | 5.5 | 34.6 | 3,474 |
| 4 times their last look, and the first five come early | 8.0, 11.1 | 40.1, 52.3 | 4,095, 5,303 |
| The same, and they list the log in place of asking for the job | 9.4 | 33.8 | 3,339 |

**We chose the last, although the mock likes the third best.** On machines a first look is slow because it makes the connection, and the store is quicker than that suggests. With the third,
1,024 nodes took 20 s to come in after the job was pinned. With 256, all machines idled for 1.5 s before the job was pinned, probably because nobody had drawn the first turn.
With the mock's 100 requests a second, the nodes make 17 each until reading begins, and with 1,000 they make ten.

**Asking again for the job was a mistake that the mock could not show.** With 1,024 nodes on MinIO, the job was pinned only after 11 s, while the machines idled. A write there needs a lock that
every read of the same key takes too, even while the object is missing. Among 900 such reads in two seconds, the write took 1.75, 0.58, 1.82 and 0.27 s. Among as many listings it took 0.02 s twice.
So the waiting nodes now list the log, which also keeps them from standing for election. We infer that this caused the 11 s, and helped to cause the 107.

A run of 64 nodes or more now submits its job once seven eighths have come. The last eighth took 1.4 s of 256 nodes' meeting, and 9 s of 1,024 nodes'.

## On 64 machines

Each row is one run, in seconds, and the later two had other machines than the first. They have the long requests, the listing and the repeats, and the third row of turns.

| Nodes | Meeting | Listing | Parsing | Its tail after 90% | Parsed at |
|---|---|---|---|---|---|
| 256, before | 5.0 | 4.6 | 43.5 | 5.7 | 53.1 |
| 256 | 5.2 | 0.3 | 29.7 | 2.1 | 35.2 |
| 1,024 | 31.2 | 0.4 | 34.4 | 2.9 | 66.0 |

## What is left

- **The store binds.** Parsing computes for 13% of the cores' time, so we left the parser alone. The nodes of one of the eight servers took 5.9 s for a piece, and the others 3.2 to 4.3.
- The window of readers swings between 240 and 400. We do not know whether fewer would serve the store better.
- Files that are read again, to choose their terms, are fetched again unless the nodes can keep them.
