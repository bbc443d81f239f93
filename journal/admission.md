# A job that is admitted must run

## The problem

At ef6f374 admission counted a job's slices and its disk, and little else. These were reproduced:

| Job | What happened | Cause |
|---|---|---|
| A warm start with 600,000 features in 7 class blocks, on 4 nodes of 580 MiB | Admitted, and stalled for good | A block may use `2²⁴ / blocks` features. The worst case assumed the most blocks, and so the smallest ones |
| 3,000 rows with the same parent, on 3 nodes of 60 MiB | Queued for ever, or the nodes aborted | Reading the parent was not counted, and took its memory after it had parsed |
| A declared size far too big, just after a node went down | Accepted | "No verdict yet" was taken for a yes |
| A data set with a long list of example blocks | Every leader resigned in turn | The list was one etcd value |
| `--validation` with a line over 128 KiB | Failed when training was over | A fixed buffer |

## What was chosen

**One source for a step's memory** (a347380). `plan/steps.rs` gives the most that each single-node step takes. Admission refuses
the job if no node has that much, the leader grants that much, and the node takes it before it parses. The first two jobs are
now refused with advice of 609.4 MiB and 105.4 MiB, and finish there. The client measures the longest validation line. Growing
the buffer on the node would have needed no new field, but a line that fitted no node would still have failed after training.

**Long records are written in pages** (d4e4b84). The leader's log cuts any value over 256 KiB, so no record needs a limit of its
own, and the limit of 4,096 class blocks in a parent went. Refusing large jobs was the other option. It would have had to start
near 490 million rows, which is too close to the full-size job. Messages keep their limit of 8 MiB. Admission checks the
lists that grow with a job, and any other task or result that is too long fails alone, without ending its session.

**Only a task's own failures are counted.** A job fails after 40 failures in a minute that no peer, disk or missing copy explains.
Counting every failure would have turned a long outage into a failed job.

**The test of the promise** is `least_room.rs`. It draws a wide, an exact, a warm and a table job, follows the refusals' advice
on real clusters until the job is admitted, and then bisects, first on memory and then on disk. Every trial that is admitted must
give `train`'s fingerprint with no node dying. Twenty jobs, searched to 0.5%, all finished, at sizes from 33.7 to 206.4 MiB of memory.
So did 24 at ba68135, after the changes to ingest and to the kernel.

## How large a model is

Ten epochs at ef6f374. The default recipe is held to 16 bytes for each non-zero of the data, and `--exact` only to a dense model.

| Data | Features | Classes | Default: bytes a non-zero | Exact: bytes a non-zero | Exact: dense / real | Exact: real / predicted |
|---|---|---|---|---|---|---|
| WordNet | 45,134 | 2,404 | 3.2 | 26 | 9 | 1.2 |
| WordNet with pairs | 168,986 | 2,404 | 2.7 | 37 | 14 | 1.2 |
| places | 196,035 | 15,800 | 4.2 | 70 | 25 | 1.2 |
| `catalogue` | 100,000 | 4,000 | 1.2 | 12 | 6 | 1.0 |
| `many-classes` | 84,090 | 30,521 | 3.9 | 32 | 29 | 0.8 |
| `three-rows` | 64,835 | 12,775 | 8.9 | 55 | 39 | 0.8 |
| `next-word` | 94,171 | 9,755 | 4.9 | 50 | 23 | 1.0 |
| `synth`, wide | 562,742 | 200 | 0.2 | 2 | 11 | 0.3 |

The prediction is `12·√(non-zeros in a block × features)` bytes a block, and was fitted on these same sets. It replaced half the dense size.

**We found no true bound for `--exact` that is under the dense size.** Any row can update any block, and a stale normalizer can make
every such update certain. Even in expectation a row updates up to 100 blocks in each epoch, which is 73,000 bytes a non-zero over ten.

| Option | Why, or why not |
|---|---|
| Reserve a multiple of the prediction, or of the first epoch | An admitted job could then fail for lack of disk, which breaks promise 5 |
| Drop the smallest weights above a cap, as the default recipe does | It would no longer be exact, and would not say so |
| **The user declares `--max-model-size`** (d5019ba) | The refusal offers twice the prediction. A job that passes it fails as one that passes `--rows` does, and no other job is harmed |

So a sparse exact job is still refused by default if a dense model would not fit.

## Plain reservations, or shared working space

Jobs share the space that one of them needs to work in, and take turns if the disks fill ([room.md](room.md)). We built the plain
alternative, in which every job keeps its own and none is pre-empted (14bd354).

| | Shared | Plain |
|---|---|---|
| Lines | | 39 fewer |
| Jobs done in 15,000 seeds with `--tight-disks`, each on the least disk that its own rule admits | 21,719 | 21,906 |
| Times that a job was given the disks first | 138 | 0 |
| Seeds with a violation | 4 | 1 |
| Disk that a finished job keeps | Its real size | That, and room for its own rebuild |
| A job that fits only after a running one | Queued | Refused |

None of the violations is an admitted job out of disk. We read the logs of two, 5000317 (which fails under both rules) and 5000636: slow
nodes were still committing when the checker's time ran out. 5005431 has the same message. In 5011820 an upload was refused while the disks were full.

Most of `room.rs` is needed either way, to count what jobs take and to refuse files that arrive before their size is known. Working space
is 65% of what `kernel` keeps and 89% of what `small` does, so a queue of trials would need that much more disk. Sharing stayed (1b50eaf).

## Ordering the classes

One node held every profile twice, and a table of all features. Each task that made profiles had such a table too. The profiles are now
used in the bytes that they arrive in, and the tables are a bitmap and a hash map (d2a92c0). The order is the same.

| The bound for 80,000 classes with full profiles | Before | After |
|---|---|---|
| 100,000 features | 64 MiB | 34 MiB |
| 30 million features | 209 MiB | 60 MiB |

## Refusing a job early

There were three mechanisms: declared bounds, a sample by the client, and a sample by the nodes for files that they read themselves.
Bounds are part of the interface, and are the only way for a pipe. The client's sample is all that saves a user who declares nothing from a
long upload. So both stayed. The nodes' sample went, with its step: the leader now judges the rows that have been parsed so far. That
needs no statistics, and works for compressed files and Parquet too. It knows nothing of the rows' length, so a job that is only a few
times too big is now refused when its parsing ends.

## Matching a parent's features

Both catalogues were read whole, by the step that makes the schedule and again by two steps on every node. Their bound was about 190 bytes a
feature, which would have refused a retrain of 2.5 million listings on the nodes that had trained its parent. `FeatureMatcher` takes one page at a time, and
keeps only the child's keys and the result: 24 bytes a feature. The schedule needs only the two headers.
That retrain now runs on 24 nodes of 256 MiB, with `--validation`, and the fullest node peaks at 200 MiB (be61ddf).
A million rows with 30.3 million distinct words train on 8 nodes of 1 GiB, with a peak of 408 MiB, and retrain there with 780 MiB.
That retrain took 32 s to load, against 4 s from cold, because every step that makes first weights does the matching again.
There were then up to two such steps for each node, and there is now one. Saving the matches as an object would remove the repetition.

## What `plan` can know

A screened epoch's work depends on how many blocks an uncertain row is scored against, which no shape shows. Three things changed:

- Each epoch's record has the work that it measured (d5019ba). A new leader places the job by it, and `plan --like JOB` scales it.
- The constants were fitted again on the sets below. Screening had become far cheaper, and fetching a row had been left out.
- Without `--like`, `plan` gives the range that those sets span: half to three times the estimated work. The lower end became 0.3 when
  tiles got faster ([stage-cost.md](stage-cost.md)).

These are mean seconds of ten epochs on 8 one-thread nodes. They shared a machine of 32 cores whose load was from 40 to 80, so the same job took 1.03 s and 1.47 s.

| Data | Measured | By shape, before | By shape, with its range | `--like` the same job |
|---|---|---|---|---|
| `synth`, 2M rows in 40,000 classes | 1.74 | 2.02 | 1.81 (1.21 to 4.21) | 1.76 |
| 2.5M listings with pairs | 1.03 | 2.95 | 1.82 (1.08 to 4.79) | 1.02 |
| `catalogue` | 0.36 | 0.23 | 0.28 (0.21 to 0.57) | 0.41 |
| `many-classes` | 0.71 | 0.54 | 0.40 (0.28 to 0.90) | 0.74 |
| `next-word` | 0.24 | 0.16 | 0.16 (0.13 to 0.29) | 0.27 |
| places | 0.13 | 0.12 | 0.11 (0.10 to 0.16) | 0.13 |
| WordNet | 0.06 | 0.09 | 0.09 (0.09 to 0.12) | 0.12 |
| Half of `kernel`'s rows | 7.51 | 10.61 | 5.95 (3.49 to 15.81) | 7.50 |

By shape alone, it is still up to 1.8 times out, and the old constants were closer on some sets. The last column only checks the model of placement.
The real test is to predict a job that has not run:

| From | To | Predicted | Measured |
|---|---|---|---|
| An eighth of `kernel` on 4 nodes | Half of it on 8 | 7.83 | 7.51 |
| An eighth of `kernel` on 4 nodes | The same rows on 8 | 1.96 | 2.53 |
| A quarter of the listings on 4 nodes | All of them on 8 | 1.49 | 1.47 |

These three were made with the old constants, which affect only the ratio of the two jobs' work.

## What is left

- Disk is still reserved for about three to four times what a default job keeps: 3.9 GiB for 1.2 on the listings, and 24 GiB for 5.5 on `kernel` with pairs,
  both for two epochs. Most of that is the bound on the weights. A normalizer is reserved at 8 bytes and usually takes 2, because one that is out of range is stored in full.
- With few classes and very many features, a block may use most of the features, and combining a split lap takes 472 bytes for each. The warm start
  in the first table needs 609 MiB, and peaks at 135.
- Parquet's pages in held-out rows are measured only when they are read.
- `plan` does not count a parent, held-out rows or the parsed chunks, so admission may ask for more than it says.

## A long text crashed nodes

A reader was allowed eight times the length of a line, which is right for LIBSVM. But with runs of 2 to 4 characters each byte of a text
starts three terms, and each costs tens of bytes before the repeats are merged. Once those features were chosen by default, one line of 2 MB
crashed nodes of 128 MiB. A lower limit on lines would have had to assume that every term is distinct, and would have refused ordinary documents. So the
reader now asks the node's memory budget twice for a long row: before cutting it, by its length, and afterwards, by its distinct terms
(`data/src/term_memory.rs`). A job whose row cannot fit is refused, and the row is never skipped as bad. Admission counts the longest line of `--validation` in the same way.

At first the refusal named the request that had failed, and the job was then refused again for the same row's next request, or for a longer row. The node now reads
the piece once more without cutting its texts, and advises the bound for its longest row. A still longer row in another piece can need a second raise.

## `plan` and the steps of ingest

`plan` admitted a million classes on nodes of 384 MiB, and `submit` refused them, because only the nodes knew what numbering the features
takes. It took 84.2 MiB for 200,000 classes and 421.0 MiB for a million, which is 441 bytes for each. That sum and the one for assembling
are now in `planner/src/ingest.rs`, and `plan` gives them labels of 7 bytes, or the length that `--like` shows. Declared bounds are judged by
the same sum with empty labels. We did not make admission apply the estimate, because it would refuse jobs that had just been numbered.

## The rules for metadata

The jobs' records and the lists of copies, which together are called *metadata*, count too. The leader holds all of it,
and 20 kB for each node's session. Every node lists the copies on its own disk. A node has 6 MiB set aside for this, and
any more is taken from its tasks. So a node that is elected gives up its slice if it needs the memory.
[Admission](../docs/cluster.md#will-it-fit) keeps the metadata within what more than half of the machines can hold as the
leader. A smaller node leaves the lead to those. Admission counts the copies that the leader's own disk would have if
only an eighth of the nodes were left, so that the metadata still fits when the rest take over lost nodes' copies.

A node that returns may bring many copies that no job needs any more. The leader lists and removes those a few thousand
at a time, so on a large cluster their disk is freed over some seconds or minutes.

If you start a cluster again with too little memory for its metadata, or it loses all its large nodes, the leader keeps
no list of copies. It then runs no job and answers no query. `cluster status` and each job's status say how much memory a
leader needs, and name a member that has it but is down. While there is such a member, requests fail as unavailable and no
job is refused, and the cluster goes on by itself when that node returns. It still makes lost copies again, going
through the objects a few thousand at a time, but removes none. You can still list and delete jobs, and it goes back to
work as soon as the rest fits. That takes under half of the usual memory on a few nodes, and less on many, because
such a leader keeps the records compressed: 32 MiB is enough for 50,000 class blocks on two nodes. With less still, no
node stands for election, and every command says how much memory to give one node for as long as it takes to delete jobs.

A node needs up to 280 bytes for each copy on its disk in any case. Admission sets aside enough for three times its share.
If so many nodes are lost that a small one would get more, its tasks get less memory, and repair stops giving it copies
before their list fills its memory. `cluster status` then counts the copies that are still to be made, until there is
another node to take them. A job that can save on no other machine waits, and shows the node's error.

The audit log, unfinished uploads and old epochs that are being read stop growing before they take memory that an admitted
job needs. The log also [gives way](../docs/users.md#who-did-what) to a new job. A user may always have 128 copies in unfinished uploads.

## Exact rules of release 0.11.0

- The nodes' list of the files may take 8 MiB, which is 100,000 paths of 30 characters or 35,000 of 180. It also takes about 1 KiB
  of memory for each file, and must fit the smallest node. With `--local-parts`, each node's list must fit an equal share of that.
  A job with more files is refused, and jobs whose lists do not fit together take turns.
- A path, a column's name or a label in the options may have 4,096 characters, and no control character.
- A model of 80,000 classes takes about 3 MiB of the leader's, or that for each epoch with `--keep-epochs`.
- A job may be kept to fewer nodes, with a warning, to make its records fit.
- The leader holds all of it, and 20 kB for each node. Every node needs up to 280 bytes for each copy on its own disk. Metadata
  beyond 6 MiB is taken from the node's tasks, so a node that is elected may give up its slice.
- `RLIMIT_AS` needs about 16 MiB more than `--memory`.
