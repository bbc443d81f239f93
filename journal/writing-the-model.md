# From the last commit to the last exit

## The problem

On 64 machines of four nodes, the main job's last 18 s of 135 went on writing 3.5 GB, while the machines idled for 92% of that time.
Other sets of machines took 36 s, and 55 with 1,024 nodes. Plain uploads put 4.3 GB into that store in 3.4 s, and it gives back about 2 GB/s.

| Seconds | What the logs showed |
|---|---|
| 2.4 | The leader's first questions waited for the state. 2,000 backups of the last epoch were on their way to the same store. |
| 12.1 | Three nodes each fetched and sent an epoch's 766 MiB of normalizers. The other eleven files were done after 2.6 to 9.3 s. |
| 2.3 | All nodes read the large files back, in stretches. |
| 0.6 | The commit, the witness and the result. |
| 0.4 | The exits. |

Nodes were also chosen in the order of their names. So with 16 on a machine, all 14 files could go through one link.

## Many nodes for one epoch

| Option | Why not, or why |
|---|---|
| Many nodes send parts of one object, and its hash is put together from BLAKE3's subtrees | The format would stay. But it takes two more round trips to begin and complete each object, and a second round to read it back. On a shared disk, many machines would write into one file. It was not built. |
| The store copies the backups into the model | The state may be in another store, and a backup is cut by the nodes' shards, which differ from run to run. It was not built. |
| **An epoch has up to 128 files** | Chosen, as format 12 has not been released. A file of 6 MB is one request up and one down, by the same node, on disks too. The weights have up to 32. |

The division follows from the job's shape, so `train`, `export` and `run` write the same bytes. A model of under four million rows has the files that it had.

A file is not given to a node that has its shards. It overlaps two or three of them, so each writer fetches about 10 MB, which is a tenth of a second of a link.
Its order says where they are, because the leader answers only about four such questions for each request to the state.

## Writing while the job trains

The catalogue's three files and the earlier epochs are 2.3 of the 3.5 GB, and `words.json` has 426 MiB that only one node can make.
[shared-publishing.md](shared-publishing.md) had two reasons against writing them early.

- *The slices have the nodes' memory.* An early share takes a permit from what a node leaves beside its slices. A node that has none to give declines, and its files wait for the next deal.
- *A draft would have to outlast the job's failures.* It does not. Any failure drops it, nobody is blamed, and after two the model is written at the end.

A draft may now be hours old. So while the last files are written, the leader lists the destination again, and begins anew if a file has gone or the pointer has moved.
That [missed the shares that were still under way](bugs/run-reports-a-model-whose-draft-lost-a-file.md), so the commit lists the draft once more.
A draft on a disk holds the lock that keeps other writers out, so only buckets are written to early.

## The backups

Each commit started about 2,000 uploads at once. They were over after 2.5 s, but the state's own requests waited for that long. Now 512 are under way.

**A limit of 48 was a mistake.** An epoch's backups then took 8 of its 9 s, partly beside the files that were written ahead. When a third of the machines went three seconds
after a commit, the lost class blocks were rebuilt in 17 s, where they had been restored in one. So an epoch's normalizers now also wait about 3 s for its backups.

The last epoch waits for eight failure timeouts, by which time a calm run has ended. Notice to any node lifts both limits.

The earlier epochs' normalizers still go to the store twice, as backups and as the model's files. To restore from a draft, a new leader would have to trust
files that any failure removes, in a place that it may not share. The second copy is 3 MB for each node and epoch.

## On 64 machines

Each row is one run of the main job, and the cell is the seconds from the last commit to the last exit. Every run gave 0fb46b90ca4a.

| Build | 256 nodes | 1,024 nodes | 64 nodes | 256, after a third were replaced |
|---|---|---|---|---|
| Before | 17.9 | 55, on other machines | | |
| Many files, early normalizers, and the last backup put off | 12.9 | 13.4 | 6.9 | 8.4 |
| With the three changes below, and a higher limit on backups | 5.1, 3.7, 3.9 | 8.0 | 7.1 | 4.9, 5.8, 13.7 |

With 256 nodes, the first questions fell from 2.4 s to 0.4, which is the backups' gain. The weights and the last normalizers were written and read back after 1.7 s as a rule.

**The rest was the catalogue, which no node had written early.** Its writers also opened the schedule, asked for about 110 MB, and all declined. At the end `words.json` took 3.9 s,
`catalogue.bin` 4.9, and `features.safetensors` 10.9, on a machine that lost half of its time to others. Since then:

- A writer opens only the catalogue's header, and may take memory from the node's caches. With 80,000 classes on five nodes of 448 MiB, all four helpers had declined, and now none does.
- The largest files go to the nodes that have no slices, and then to those whose tiles were fastest. Slow nodes come last.
- If one file is read back in stretches, every large one is.

Those were measured only together, on other machines.

## What is left

- The last 1.3 GB must go up and come down again, which is about 1.7 s of this store.
- The leader opens the model before it deals the last files, and makes four requests to the state in turn. That is 0.4 s. The commit and the exits take 0.8.
- A job of one epoch, or one whose draft is dropped late, waits 4 to 5 s for the one node that makes each of the catalogue's files.

## Requests that wait for each other

A tiny model, two nodes, and a second for each request to `--out`. The cells are the seconds from "writing the model" to the last exit, in one run each.

| | 0.12.0 | Before | After |
|---|---|---|---|
| To an empty place | 19.4 | 44.5 | 7.4 |
| In place of a model | 20.6 | 45.5 | 8.6 |

The seven are: look at the destination, send the files, read them back, send the manifest and the checksums, read those back with the pointer and a listing, swap the pointer, and the witness's reading.
The leader no longer writes the labels and the schedule, so the witness has only the manifest to read.
