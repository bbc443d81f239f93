# An independent check of the cluster's new parts in 0.10.0

The new parts were tried from the manual, by someone who had not written them, and on other cases than their own tests. Everything ran on
one busy machine, as processes in a private network. The bucket was MinIO behind a proxy that could hold every request, lose a reply, answer 503,
answer 500 after doing the work, or hang up and carry the request out up to 12 seconds later. *Lossy* below means that 6 to 11% of the
requests met one of the last four. Most first trials were of builds from just before a part was merged. The scripts were not kept.

## What was promised, and what the clients saw

| Part | Promise | Trial | Outcome |
|---|---|---|---|
| `run` | Every machine exits with the job's status, and the model is `train`'s. | Six runs of five machines, three of them lossy, with kills of one, two or all, SIGTERM, pauses and cuts from the bucket. In three, each new machine had an empty disk. | All had `train`'s fingerprint and passed `audit`. No process showed a falling epoch. |
| | The others finish. | Three of five went for good, with the leader. | Held. |
| | The state pins options and inputs. | Another seed, map, job file, parent or `--out`; added and rewritten files; two jobs racing for one state; commits to a Delta table while every machine was replaced. | Refused, or trained on the pinned data. |
| | An unsafe state is refused, and holds no private key. | Open folders, overlaps and links, a store that ignores conditions, a state deleted under the run. | Held. |
| | A fenced-off writer is rejected. | The machine that writes the model was paused until the next week's run had ended. | **Broken:** finding 1. |
| `node --state` | No job is lost, no counter falls, and answers are of committed epochs. | 38 jobs of three clients, lossy, under 12 faults. Then an old copy of the state, and an empty one. | Held. Both stopped the cluster, and `cluster recover` brought back every job. |
| Store | Two promotions never both win, a crash leaves the old model or the new, and a rolled-back model stays out. | Four schedulers, roll-backs, readers and a server at once, with kills and pauses, in a folder and twice in a lossy bucket. Each reply was compared with the final log. | Held. No worse model became live, no read was stale, and the server failed no request. |
| | An unreadable store is an error, and no output replaces one. | Missing and empty entries, denied listings, and the outputs of each command. | Findings 4 and 7. |
| | The weekly function needs no state. | 19 calls from fresh folders, some by two schedulers, with renames, bad and missed weeks, and roll-backs. | The right model was live after each. Findings 5 and 6 came from the same commands by hand. |
| Scoring jobs | Status 0 means that the folder has every answer. | 16 layouts of mounts, some changed during the job. 101 jobs into a folder and a lossy bucket, under 31 kills and pauses. | One machine's answers, or a wait or a refusal that named the cause. |
| Archive | A move takes every model, and names keep their meaning. | From a folder to a lossy bucket and on to a third place before that had ended, under kills; nested archives; by way of `none`. | Every model and the parent arrived. Names: finding 2. |
| Shared etcd | A second cluster is refused. | It came first after an upgrade from 0.9.0, and tried `cluster recover --force`. Then an emptied etcd, and new credentials. | Held. |
| Revocations | A restore readmits nobody. | Revoked, renewed and demoted certificates called without pause while the nodes were restored with and without etcd. | No call was admitted. |
| Links | A job works round cut links. | Eight sets of lasting cuts: between two groups, at random, one way, and from before ingest. | Each job ended during its cut, with `train`'s bits. |
| Clients | `wait` follows replaced machines. | All three machines of its connection file were killed without notice. | Held. |
| Tables | A partition overrules a file, and any version can be read. | Six versions with deletes, compaction, checkpoints and new partitions, from a folder, a bucket, an upload and `--shared`. Stale columns in Hive folders of three formats. | The bits of each version's export. Audits: finding 3. |

## What was found

Each was fixed, the last only in part, and its trial was then repeated.

1. **A paused machine of a `run` destroyed a later model.** It woke after another run had written the same `--out`, published its own
   model there, deleted the newer one's files, and ended with 0. The job's records were fenced, but the writing of the model was not.
2. **During a move of the archive, a name could mean another user's model,** with status 0. Names were looked up only in the new archive.
3. **After `VACUUM`, an honest model failed its audit** with status 4, because `audit` fell back on the table's present version. It now says that it cannot check.
4. **A store answered from whatever model was in the live one's folder,** and the gate compared with that.
5. `promote` made the first epoch of a running or cancelled job live.
6. With a store as the parent, neither `submit --key` nor `run` could be repeated after the promotion, and `audit` did not find the parent.
7. A run's state, or an archive, could be put inside a store.

On a build of about f2b43b79, five trials were repeated, four on new seeds, and held: `run` on a solved table with weights, the `--state` cluster, the weekly function,
the archive's move, and the cut links with replaced machines. Later commits were not tried.

## Still open

- `policy --archive` accepts a store of models that is in a bucket. The store still worked in the one trial.
- If a bucket carries out a write long after its sender gave up, a hidden `_staging-*` object can stay beside a scoring job's answers. 22 did.
  They were seen only with the lossy proxy, and that cause was not confirmed.
- If a shared etcd is emptied, the first cluster to come claims it. The other is refused, and keeps its disks.
- A `run` whose machines all go with their disks repeats every epoch. Under lossy requests, that took 143 seconds in one trial.
- MLflow's Spark function casts a missing label to the text `None`, by its code.

Not tried: a real cloud, several real machines, skewed clocks, full disks, `--local-answers` under faults, and stand-ins for lost blocks.

## Changes to fault tests

| Test | Verdict |
|---|---|
| The simulator's `promises/settled.rs` | **Looser,** by one surplus copy where every holder is under notice and one was drained, as the manual already said. It cannot hide a loss. |
| The simulator's `links.rs`, which is new | Rewritten once. Four links now stay cut to the job's end, where two at a time were cut in up to four places. It is stricter in time, and has fewer places. |
| The simulator's `seeds.rs` | Stricter: it also demands solved jobs. For that, 60% of its weighted jobs now have ten epochs and no split laps. |
| `unmounted-machine-keeps-its-answers`, `new-archive-lacks-deleted-jobs-models`, `warm-week-starts-from-a-strangers-job` | Stricter. |
| `full-memory-and-disk-save-no-lost-block` | It accepts a stand-in for a block, but now demands two copies and a restart of every node. |
| The other weekly cases and `test_weekly.py` | As strict, with the store in place of two compact files. [SC17 promises less](weakened-promises.md): a model is live even if the labelling then fails. |
| `tests/upgrades/test_cluster.py` | As strict. Its fresh model has `--terms plain`, as the old data has. |
