# A run's nodes share the writing of its model

## The problem

[On 32 machines](runs-at-full-size.md#from-a-store-and-back-on-machines-that-go), writing a model of 2.5 GB took 51 to 58 s of a run's 175. The leader
fetched it, uploaded it and read it back, each at its own link's rate, while the others idled. The target is a tenth of a job of a minute.

## The options

| Option | Why not, or why |
|---|---|
| Overlap the leader's passes | One link must still carry the model in twice. It was not built. |
| **Deal whole files out to the nodes** | Chosen. The folder's bytes stay as they are, and the largest file bounds the time. |
| Deal out parts of files | Only that removes the bound. But a place in `words.json` is known only once all before it has been made, and a file's hash would have to be put together from subtrees. It was not built. |
| Write the catalogue's files during training | They are fixed by then. But the slices have the nodes' memory, and a draft would have to outlast a whole job's failures. It was not built. |

The leader's orders go through the state, as files that are written once, and not as tasks. The nodes already look there for the result, and no message changes.

- **Each file of a draft has one writer, once.** A second would write the same bytes, but a late copy could replace one that had been read back. So a failed
  share drops the whole draft. That costs another attempt, and means that a late process can touch only what will never be committed.
- In a bucket a draft is a generation, and the pointer is swapped [as before](models-in-buckets.md). On a shared disk the files arrive beside the leader's new folder, which takes each in when it is reported.
- A file is sent as it is made, so it needs no room in `$TMPDIR`.
- A file in a bucket can be read only once it is whole. So one that is over half of the largest share is hashed in about 64 stretches, and a second round deals out their reading.
- After three failed drafts the leader writes alone, as it does a model that one link carries in a quarter of a second. So a folder that is not truly shared costs only time.

## Measured

`benches/buckets/publishing.py` has 12 nodes with links of 100 Mbit/s, and MinIO. The model has 89 MB, of which `words.json` has 33. The time runs until the last node has exited.
The machine's load was 100 to 190 on 32 cores, and the new programs were debug builds. Every run gave f71eb2fe806e and the same checksums.

| Change | Before, s | After, s |
|---|---|---|
| Whole files are dealt out | 22.7, 20.4, 20.2 | 12.5, 8.1, 8.4 |
| The largest is read back in stretches | 8.0, 9.6, 9.1 | 7.3, 7.8, 8.5 |

We expected the stretches to save 2.7 s, which is that file's time on a link. Their round takes only 0.7 s, but a second share ended as late as the largest file's.
It was probably `features.safetensors`, whose writer fetches the catalogue twice.

**Many small files gain nothing.** In `run-rough-bucket`, with 130 epochs and a store that fails 2% of requests, the last leader needed 53 and 78 s, against 51 s
alone, on a very busy machine. In `run-bucket` both took 13 s. Each epoch's normalizers are located through a transaction of the leader, which is the likely bound, and a node of 96 MiB writes one file at a time.

Four nodes of 320 MiB, whose largest share was about 40 MiB, had at most 70 MiB resident while they wrote.

[On 24 machines](runs-at-full-size.md#from-a-store-and-back-with-the-writing-shared), the time fell from 77 s to 30.

**What remains:** one node makes and sends each file. With billions of rows, an epoch's normalizers are the largest.

## What went wrong

A former leader that woke during the next attempt saw that it had been overtaken, and at once began another draft, which ended the true leader's. It now pauses, and learns meanwhile that it no longer leads.
The profiles `run-publish-folder` and `run-publish-bucket` showed that in their logs. No answer was wrong.

## The first election

A run's first leader comes 3.9 s after its first node. An empty node waits that long before it founds a cluster, in case the records have been emptied under nodes that are up.
Without the wait in runs, the leader came after 0.15, 0.26 and 0.11 s, and six profiles of `run` passed. That is the commit "Elect a run's first leader at once".
It was reverted, because the wait is a guard, and no test empties a run's records. [crowds.md](crowds.md) later removed it.
