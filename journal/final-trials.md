# The last trials of release 0.12.0

The tester wrote none of the product's code, and used only built programs. All ran on one machine at a load of 90 to 380, so this page gives no speeds.
The final code is f065ef2a, apart from the fix of [one finding](#a-long-queue-deposes-the-leader-again). The scripts were not kept.

## What was found

No trial lost data, crashed, or gave a wrong model.

| Finding | State |
|---|---|
| An `--exact` job of two epochs on 61,760 short texts stated a distance of 0 from its optimum, and gave no warning. Its objective was 0.944, and that of 80 epochs 0.685. On made-up sparse rows it stated 0 for 46%. The estimate leaves out the features that are rare in its sample | **Open,** as `sparse-exact-job-seems-near-its-optimum` |
| About 200 queued jobs of 80,000 classes depose the leader | [A regression](#a-long-queue-deposes-the-leader-again). Its cause was removed after these trials |
| A row that lacks one of two texts is still up to 10 points too sure | **Open,** as part of `rest-of-a-row-has-no-fitted-factor` |
| If `--id-column` names a Delta table's partition column, the ids are spelt as in the log, such as `0.0` or `1971-07-22T03:06:40.000000Z`. A Parquet export gives `0` and `1971-07-22 03:06:40` | Left. The values are equal |
| A label map with semicolons, tabs, a third column or its columns swapped is refused | Left. The error gives the form that it needs |
| `--exclude` takes each line for a label, so a file with a second column excludes nothing | Left. It warns |
| If the archive goes while a model is opened, the status is 1, but the error can still say "there is no such model" | Left |
| The README's example is right for 59% of its rows, and the README said 56% | Mended |

## Programs that were written for 0.9.0

No break was found. 0.9.0's code that reads a model without rotamax, and its Slurm script, were not tried. The changelog says to copy the first again.

| Trial | Build | Result |
|---|---|---|
| The shell examples of its README and of its pages on clusters, users and recovery, and its weekly script | d2c1b55b | All run |
| The examples of its pages on Python, serving, MLflow and Ray | f065ef2a | All run |
| 62 commands and requests, the answers' columns and the manifest, with both programs | d2c1b55b | The same statuses. Of 1,659 fields, six were absent, as members of an empty list or as a time that was still null |
| Every option of rotamax that its manual names | d2c1b55b | All exist |
| 38 models and their compact files, from 0.3.0, 0.4.0, 0.5.0, 0.6.0 and 0.9.0 | d2c1b55b | The same labels, and probabilities within 0.00001. Each could be compacted, promoted and used for a warm start, which passed the gate |

Today's README also ran, from its first example on. A wheel from a git address of 4c05da29 was installed in a new environment.
Outside the checkout, `train`, `run` on three processes and Python gave one fingerprint for 200,000 rows, and `promote` and `rollback` worked.

## Tables that other programs wrote

Spark's connectors for Delta and Iceberg could not be had. So their tables are the public test tables of Delta Lake, delta-kernel-rs and DuckDB's Iceberg extension.
DuckDB exported each to plain Parquet. A table that is too small to train on was compared by the ids and answers of `predict`.

| Tables | Result |
|---|---|
| 292 versions of public tables. They have v2 checkpoints in JSON and Parquet, with and without sidecars, deletion vectors, column mapping, and Iceberg's delete files from Spark and Trino | 162 gave the export's fingerprint and 127 its answers. Three differed only in the spelling of ids, as above |
| 46 more versions | Refused with status 2. Most have equality deletes, or files that lack a partition's or a default's column |
| Two public Iceberg tables with deletion vectors that DuckDB could not open here | The rows that their own tests expect |
| 16 versions of up to 240,000 rows that Sail 0.7.2 wrote by merges, updates and deletes: Delta with v2 checkpoints, and Iceberg 2 and 3 | The export's fingerprint. The last of each also gave it through `--shared` and `run`, and a scoring job gave the export's answers |
| 28 exports of one table by Spark 4.3.0: six codecs, legacy lists, ML vectors, partitions of five types, JSON, CSV and a stream | 25 gave the table's fingerprint, five of them after asking for `--format`. ORC, deflate and an ML vector in JSON were refused |

Tables that are empty, or that DuckDB could not read, are not counted.

Files of names, label maps and exclusions were also saved in 146 other ways. None was misread without a warning, unless a label itself had been changed. An empty file of names was accepted, and is now refused.

## The last fixes, on other data

| Fix | Build | Trial | Result |
|---|---|---|---|
| Holds against expiry | 90b31725 | 12 sweeps with 35 pauses under an expiry of 5 s, a warm start from a pipe of 20 s, and 150 queries while the archive came and went | The local models, and no job was left. Each query was right or had status 1 |
| A node's memory | 4c05da29 | Four nodes of 48, 64 and 96 MiB, with an archive in a mock bucket and two kills of the leader | Peaks of 29, 38 and 52 MiB with the archive's writer, against 42, 55 and 77 before |
| The gate and `--test-split` | 4edc32fe | Eleven ways to name a model, and Python, with no split, another or the right one | Only the right one and `none` were accepted |
| The gate and new classes | 4edc32fe | Five weeks with 10 to 60 new classes among 150. A quarter or half of 30 old classes' rows were misfiled under new ones | All five sound models passed, and all ten spoilt ones got status 5 |
| A missing text | 5952a5c4 | 61,760 definitions that were cut into two texts, in five jobs, with either text left out | The stated probability was from 1.9 points under top-1 to 9.6 over, against 7.4 and 20.4 before. Clusters, compact files and `serve` agreed |
| A run's nodes share the writing | 35d09378 | 12 runs to a folder or a mock bucket, in which one node or all were killed, paused or drained meanwhile | Every other node ended with 0 within 15 s, and the model was `train`'s |
| Replacements after a lost leader | 34e0cf1f | The leader and two or three of the other five nodes lost their disks while training | Slices on all six nodes, and `train`'s bits |
| The distance after an outage | 34e0cf1f | Four of five nodes went for 15 s or 100 s after the last commit | `train`'s distance. The warning that it could not be measured was never reached |
| The estimator's faster preparation | f065ef2a | 20,000 rows of a frame, with labels as strings, categories, objects and a list | `train`'s fingerprint |

## The older reproductions

All 344 ran on f065ef2a, and 327 were right at once. One of the other 17 shows a regression.

| Scripts | Why | What shows the case |
|---|---|---|
| `queued-jobs-depose-the-leader` | **A regression.** See below | |
| `weekly-script-ignores-failed-gate`, `weekly-gate-compares-job-with-itself`, `failed-week-loses-its-renames`, `retry-undoes-a-roll-back` | They drive the script from before the store | All four are right with 0.9.0's script and the final program |
| `uploaded-parents-escape-quota`, `warm-start-fails-though-parent-is-rebuilt` | A small warm start needs `--new-rows`, as the changelog says | Both are right with it |
| `serve-starves-batch-under-load`, `records-outgrow-leader-memory`, `own-etcd-fills-and-stops-the-cluster` | They ran out of time, at a load of over 300 | Each was right in a second run |
| `two-weeks-of-models-are-refused` | The same | **Not shown.** A second run was stopped unfinished after 11 minutes |
| `tune-fails-when-its-data-is-dropped` | Its control ran out of time, twice | **Not shown** |
| `wide-table-passes-memory` | It kept its memory, but the run without a limit timed out, twice | It was right on d2c1b55b, with 35 s to spare. The known issues have that slow table |
| `rereading-files-waits-for-own-slices` | Its set-up twice lost no example block, as it did in one of two runs on d2c1b55b | It was right in the third run |
| `probe-port-serves-revoked-users`, `lap-batch-fits-on-no-small-disk`, `slow-query-stalls-everyone` | Their set-ups [had failed before](checks-of-0.12.md#the-reproductions-of-earlier-bugs) | The tests that are named there |

### A long queue deposes the leader again

The script queues 300 jobs of 80,000 classes, with no fault. Most of these runs were side by side, at a load of about 150.

| Build | Runs in which the leader lost its term | Jobs queued by then | The leader's processor seconds during the last `jobs` |
|---|---|---|---|
| 0.9.0 | 0 of 1 | | |
| d2c1b55b, 4c05da29 and 4edc32fe | 2 of 4 | 298 | 2.5 and 3.4 |
| 35d09378 and f065ef2a | 5 of 5 | 178 to 258 | 6.3 to 11.6 |

In a profile of f065ef2a's leader, `LapLosses::count` and `lattice_steps` took 64%. `Layout::max_transfer_bytes` calls them for each class block, although they depend only on the data's shape.
The losses of a text's gaps made that count dearer. On d2c1b55b, `max_transfer_bytes` and `lattice_steps` already took 61%. That was changed after f065ef2a, and the tester did not try the change.
