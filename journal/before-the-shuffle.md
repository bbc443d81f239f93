# From submission until the rows are scattered

[vocabulary.md](vocabulary.md) explains how terms are counted in shards. This entry is about what that cost, and about several jobs at once.

## Numbered features had become slower

**The problem.** The first tile of `small` came at 4.2 s, where ef6f374 had 3.1, and that of `many` at 6.6 s, where it had 4.8. We blamed the shards, and
expected to need a second way of counting for numbered features. But the cause was the size of a chunk. A node of 256 MiB made chunks of 4 MiB, so that it could
parse beside another job's slice. Over half of that was the chunk's dictionary, so every 10,000 rows listed nearly the whole vocabulary again, and became a run of their own.

| Option | Result |
|---|---|
| Count numbered features in the summary, as ef6f374 did | Not built. It is a second mechanism, and one node holds every index |
| Let one dictionary serve several chunks | Not built. It needs more memory than a slice leaves, and makes as many runs as before |
| **Size the chunks by the memory that is free** (4c90615) | Kept. An idle node of 256 MiB makes chunks of 18 MiB, and nothing in `data` had to change |
| A table by index in front of the dictionary (51df226) | Adding a row took half as long again, so it was removed |
| Read values such as `0.0914` without the general parser (be1bfaf) | Kept. Reading the lines takes about 30% less processor time |

If another job's slices take the memory before the rows are scattered, the job parses them again in smaller chunks. Otherwise it might wait until that job had finished.
A chunk is also at most 1/256 of the smallest disk (ac60b01). Without that limit, a test's job was refused on disks where it had fitted.

## No node holds every index

The step that numbers the features held each numbered feature's index, at 40 bytes each, only to find the columns that are out of scale. So 30 million features
were refused on nodes of 1 GiB, although `plan` accepted them. The indices now stay in the shards' results. The step reads them about 260,000 at a time, in at most two
passes, and not at all if the rows have unit length (41a8160). The bits are the same. That job now trains on 8 nodes of 1 GiB with `train`'s fingerprint, and the fullest node peaks at 417 MiB.

Those passes still run on one core. Sending the sample's indices to the shards would avoid the first pass, but counting would then have to wait for the merged summary.

## Timers, saves and processor time

| What we found | Change |
|---|---|
| After admission nothing woke the leader until its next review, up to 190 ms later | Scattering starts in the same decision (5cae00c) |
| A waiting client asked every 50 ms to 1 s | The leader holds the question until the job has got far enough (5cae00c) |
| Each shard's result was saved twice, with fsync | It has one copy and no fsync. The term lists are kept, so a lost result is counted again (f975197) |
| Reserving disk for those lists refused a job on small nodes that `plan` accepted | They are kept only while the disks are under half full. Otherwise a result has two copies (001f80b) |
| With about one piece for each thread, the last pieces ended long after the others | A thread gets up to six pieces, and a part that is slightly too large is not cut in two (4c90615) |
| Parsing a title with pairs of words takes about 1.3 µs, and no function has over a quarter of that | Prefetching one row ahead and listing terms without a branch saved about 6% (5b8c974) |

The catalogue's header is still saved with fsync before scattering starts. Counting still waits for the last piece, so the term lists cross the links only after parsing has ended.

## Results

These runs compare ef6f374 (old) with the changes above (new), in turns, on an idle virtual machine of 32 cores. The new build also has that day's changes to
assembling, storage and the order of the classes. Figures are seconds from submission, and are medians of three. Every run had the fingerprint of its own build's `train`.

| Job and nodes | Build | Parsed | Counted | Numbered | Scattered | Assembled | First tile, each run |
|---|---|---|---|---|---|---|---|
| `small`, 24 of 256 MiB | old | 0.34 | | 0.48 | 0.81 | 2.25 | 3.07, 3.22, 2.95 |
| | new | 0.39 | 0.55 | 0.61 | 1.01 | 2.07 | **2.64, 2.93, 2.69** |
| `many`, 24 of 256 MiB | old | 0.42 | | 0.88 | 1.66 | 3.39 | 4.83, 5.32, 4.61 |
| | new | 0.49 | 0.72 | 0.87 | 1.60 | 2.96 | **4.51, 4.39, 4.29** |
| 2.5 million listings, 4 of 8 threads | old | 0.44 | | 3.31 | 4.35 | 5.33 | 7.91, 7.06, 6.75 |
| | new | 0.28 | 0.44 | 0.52 | 0.71 | 1.08 | **1.95, 1.60, 1.64** |

On `small` the rows are still scattered 0.2 s later than they were. The later steps more than make that up.

## Six jobs at once

The target is 1.5 times the time of one job, on a cluster that has room. The same runs had 60 nodes on those 32 cores:

| Rows | Build | One job | Six jobs | Ratio | The six jobs' processor seconds | Those divided by 32 |
|---|---|---|---|---|---|---|
| 300,000 | old | 3.56 | 8.71 | 2.4 | 239 | 7.5 |
| | new | 2.73 | 7.34 | 2.7 | 199 | 6.2 |
| 60,000 | old | 1.12 | 2.24 | 2.0 | 47.6 | 1.5 |
| | new | 0.93 | 2.29 | 2.5 | 45.4 | 1.4 |

**With 300,000 rows the machine has no room.** The cores are busy for 85% of the time, and no schedule could give a ratio under 2.3. With 60,000 rows the least would be 1.5.
The ratio has risen because one job became faster. We still cannot explain the 1.58 in [stages.md](stages.md).

We found three other causes. The first two were dealt with before the runs above (d11f01f). The third showed when we capped every link at 30 Mbit/s, so that links bind and cores do not.

- Small data was cut into a piece for every node, and every later step called all of those nodes. A piece now has at least 128 KiB for each node that may call.
- The first jobs to be stored took 12 nodes each and the last got 3, and then the data was cut again. Similar jobs that load together now take equal shares from the start.
- The six jobs read the same files, so their chunks and runs have the same hashes. Every job used the first holder of each, and they were assembled one after another.
  Each now uses its own copies.

With that last change and 60,000 rows, the last of six jobs reached its first tile after 6.1 s where it had taken 13.1, and one job alone takes 3.7. The whole
ratio fell from 2.0 to **1.8, which still misses the target.** Those are single runs on a very busy machine. What remains is mostly in the epochs, which took 1.7 times
as long. We suspect that the jobs share links, because a node saves its second copies on neighbours that train other jobs, but we have not confirmed it.

## An upload that was refused

Seed 300678 of `--tight-disks` refused an upload although nothing had failed. Queries of old epochs had kept weights that nothing reserves, the disks were full
for a few seconds, and the client gave up after two. The leader now says that it is unavailable if the piece fits beside all reservations, so the client asks for up to 20 s more.

## What was not deleted

A job can be refused early by its declared bounds, or by a sample of its files. We kept both. The bounds are part of the interface and are the only way for a pipe, and
without the sample a user who declares nothing would upload everything before being refused. We also kept `--max-model-size` for sparse `--exact` jobs: we know of no bound
under the dense size ([admission.md](admission.md#how-large-a-model-is)), and reserving less without being asked would break promise 5. The refusal now says why, and what the option risks.
