# An independent check of release 0.12.0

The tester wrote none of the product's code, and used only built programs. All ran on one machine at a load of up to 390, so this page gives no times.
Several first trials were of builds from just before a part was merged. The scripts were not kept.

## What was found

| Finding | State |
|---|---|
| With `--test-split`, a warm start from a model without that split passed on what it had learnt of the test rows. `evaluate` gave a top-1 of 87%, or 95% with added rows, where 35% was true, and no warning | Mended. Such a parent is refused |
| The gate promoted a model that had learnt the split's test rows, with only a warning. It stopped an honest one if the live model had learnt them | Mended. Both give status 2 |
| `--validation` on the training table scored all its rows, and gave 82% for that 35% | Mended. It takes the test rows |
| A `--skip-label` that matched no row, and a `--within-column` of unknown branches, said nothing | Mended. Both log a warning |
| Names for labels that no row had, such as ids, made 560 classes that were answered with a probability of 0.9 | Mended. Such a file is refused |
| `rotamax run` always failed with `--label-names`, and on an Iceberg table | Mended |
| With three texts and 48,000 rows, the first fitted factors stated 7% for rows without their title, of which 53% were right | Mended before the merge, by fitting them only on small data |
| If a model's texts are joined, a row that lacks one is up to 14 points too sure. On 6,000 rows it was right in 35% and stated 46%. Its top-1 and log-loss are still no worse than in 0.11.0 | [Partly mended](missing-parts.md#joined-texts) |
| Beside a category that names the label's branch, a row without its text is right in 17% and states 36%, as in 0.11.0 | **Open** |
| A ridge regression as the encoder took top-1 from 59% to 49%, and the job gave no warning. With `--calibration-group` it has 59% | **Open** |
| With one cell missing, two of 70 tables lost up to 4 points and 11% of log-loss. With half missing, one lost 3 points | **Open.** Over all 70, the log-loss with half missing fell from 1.49 to 1.41, and that of whole rows stayed |
| `--test-split` must be given to the gate again. Without it, two models are judged on their training rows, with only a warning | **Open,** [by design](row-filters.md) |
| A warm start without `--label-names` loses the classes that had only a name. An empty file of names is accepted | **Open** |
| A table of 2,000 number columns and 5,000 rows had not finished two epochs after three processor minutes, as in 0.9.0. Its first 25 s went mostly to the columns' bins | **Open** |
| An Iceberg table's `metadata_location` is refused if it begins with `file://`. The error says to give a path | **Open** |
| The history checker failed on `ordinary`, seed 8203 | The check was out of date. See [below](#the-history-checker) |

**What this check missed.** For a while, a large relayed query overflowed the stack of every node that it reached. A run on 16 machines found that.
The queries here had been tried on an earlier build, or with only 3,000 rows. Five local nodes and 100,000 rows then showed it, and passed after the fix.

**A false alarm.** `promote` ends with 0 if its last `fsync` fails once, but that is because it syncs again. If the failure lasts, it ends with 1.

## Three drawn years

Each year has 52 weeks of a made-up catalogue on three nodes. Every run of [the manual's function](../docs/weekly.md#the-script) began in a new folder, while `serve` followed the store and was asked without a pause.
A spoilt week has too few rows, noisy labels, a mislabelled brand, a missing class, cut titles, a bad row or no test file.

| Build | Store | Renames, merges and splits | Spoilt weeks | Kills in `promote` | Two schedulers | Roll-backs | Promoted | Requests |
|---|---|---|---|---|---|---|---|---|
| 00b7168b | A folder | 18 | 13 | 32 | 16 | 3 | 38 | 3,695 |
| 00b7168b | A mock bucket, with warm starts | 19 | 13 | 22 | 17 | 3 | 38 | 12,036 |
| 59fbe446 | A folder, with `--features-from` | 18 | 17 | 23 | 21 | 5 | 35 | 2,572 |

Two schedulers ran the same week, an old week beside the new one, or two weeks in a row. Each roll-back was sent twice at once, and its week was then run again. Nodes were killed too.

- **No worse model was served.** No spoilt week was promoted, and no sound one was called worse. On 4,000 other rows, which the tester scored, no new model was over 0.35 points behind the one that it replaced.
- **The history told the truth.** No entry changed, each promotion was judged against the live model, and `predict` used the model that the history named. No model that was rolled back returned.
- No request failed, and the server's models came in the history's order.

The years had no new classes and no small segments, and [the gate's open bugs](../docs/known-issues.md#wrong-answers) concern just those.

`promote` was also killed, or given `EIO`, at each of its calls that write, sync, rename or remove. In all 261 cases the old model or the new was live, and a repeat left exactly one new entry.

## The new features

The texts are 53,000 docstrings of 15 Python packages, in 633 classes. The 70 tables are a random draw from Rdatasets, so the learner's own trials may have had some of them.

| The promise | Build | Trial | Result |
|---|---|---|---|
| A Delta table gives its version's rows (DA19) | 4e340aeb | 12 drawn histories with deletion vectors, restores, checkpoints, and swapped or re-added columns. The tester's writer follows the specification, and deltalake read the same rows | The export's bits and answers, also from a bucket, on nodes and through `run` |
| So does an Iceberg table (DA23) | Before its merge, and 59fbe446 | 19 drawn histories by pyiceberg, with branches, roll-backs, and changing schemas and partitions | The same |
| Rows are left out as if they were not there (DA24, DA25) | 59fbe446 | CSV in another order, Parquet, JSON Lines, uploads, `--shared`, `run`, pandas and Polars. 62 ways of saving one file | One fingerprint or a clear refusal, unless a text had been changed |
| Answers keep to their limits (SC19) | Before its merge, and 77911854 | A folder, a job, a scoring job, a compact file and `serve`, with `--previous-column`, `--min-probability` and `--explain`. 17 lists of exclusions | The best allowed labels of the full ranking. A misspelt exclusion gets a warning |
| Every machine chooses the same terms (DA26) | Before its merge | Three scripts, swapped texts, padded titles and two texts | One fingerprint from `train`, nodes, the printed options and `--features-from`. Top-1 rose by 4 to 12 points |
| A class needs only its name (DA27) | 77911854 | Three formats, eight other options, warm starts and `run`. 46 ways of saving the file, on 59fbe446 | Right |
| Same bits (SB1) | 59fbe446 | 237,000 rows with texts, or with a vector in 15,000 classes, on six nodes with kills and a pause. `--calibration-group`, and `--exact` with its distance | `train`'s bits and findings |
| Queries outlast a node (QU8) | 4e340aeb | `predict`, `evaluate` and `compare` of 35,000 rows on nine nodes, of which one is killed or paused | The folder's answers |
| A compact file's labels are exact | 59fbe446 | 15,000 classes and a vector, which was also missing or 50 times too long | The same five labels as without the estimate, and probabilities within 0.06% |
| Metrics | 8352a260 | A bucket, a failed job, and an archive that goes and returns | Each said so |

## The history checker

| Build | Profiles, with their seeds | Result |
|---|---|---|
| a04f7218 | `ordinary`, `vectors`, `run-rough-bucket` (8201) | Pass |
| 18d43efc | `rough`, `losses`, `scoring`, `run-slices` (8202) | Pass |
| 59fbe446 | `run-rough-folder` (8203) | Pass |
| 59fbe446 | `ordinary` (8203) | **Fails** SB6, ten times. No other check found anything |
| 77911854 | `rough`, `drains`, `run-warm`, `run-backups` (8204), with the replacement check | Pass |

SB6 wants `train`'s warnings in every status. The warning that an `--exact` job has ended far from its optimum is new among them, and is known only after the last epoch.
A status can say `done` a moment before it comes, and then has `awaits_model`, so `wait` waits. The replacement check lets that one warning be absent until then.
It passes the same record, and fails it once the warning is removed from a finished job.

The checker's load has none of this release's options or table formats, so under random faults only the simulator has met those.

## The reproductions of earlier bugs

All 344 ran on 00b7168b, for the first time since 0.9.0, and 324 were right. None of the other 20 showed a regression.

| Scripts | Why | What shows the case |
|---|---|---|
| `delta-column-mapping-is-refused` | It was still open | It is right on 77911854 |
| `spark-udf-gives-probabilities-for-labels`, `paused-query-loses-its-epoch`, `rereading-files-waits-for-own-slices` | Spark was missing, the disk was full, and a set-up missed its moment | Each was right in a second run |
| `uploaded-parents-escape-quota`, `warm-start-fails-though-parent-is-rebuilt` | A small warm start needs `--new-rows`, as the changelog says | Both are right with it |
| `weekly-script-ignores-failed-gate`, `weekly-gate-compares-job-with-itself`, `failed-week-loses-its-renames`, `retry-undoes-a-roll-back` | They drive the script from before the store | `python/tests/test_weekly.py`, and the years above |
| `model-of-old-vector-data-cannot-be-opened`, `honest-model-of-old-dense-data-fails-audit`, `parent-of-earlier-release-is-never-outdated`, `old-job-can-no-longer-be-audited`, `old-key-is-refused-for-a-label-map`, `node-of-former-release-fails-clients` | They need release 0.5.0, which was not built | `tests/upgrades`, going by its tests' names, for all but the last |
| `probe-port-serves-revoked-users`, `lap-batch-fits-on-no-small-disk` | Their set-ups [had failed in 0.8.0 too](fault-checks.md) | The tests that their entries in `bugs/` name |
| `new-leader-keeps-its-slice` | Its 1,000 nodes kept no leader on eight busy cores | Only `a_node_that_leads_evicts_its_slice_and_gives_its_tasks_less` |
| `wide-table-passes-memory` | It kept its memory, but the run without a limit timed out | The slow table above |

301 of them ran again on 77911854, which has the release's final code. Those were the ones that had been right within 130 s, apart from those of hundreds of nodes, and the one on column mapping.
300 were right. `slow-query-stalls-everyone` no longer sets up its case, because it makes its queries by hand and their form has changed. `one_users_slow_transfers_and_queries_leave_room_for_others` covers that.

## The shortened manual

Its pages on the week, scoring, serving, data, training, clusters, operations, recovery and users were read beside those of 0.11.0. The five guarantees are word for word the same, and
[the list of promises](../tests/faults/PROMISES.md) lost no row. Eight short statements were put back, such as that a model is already live if only the week's last step fails.

These are still true as far as we know, but the manual no longer says them: that a node deletes no saved copy unless the leader tells it to, that `serve` loads an expired job from the archive, how a tie is broken,
and how to begin an empty archive at the same path.

## Not tried

Tables that Spark wrote, Iceberg's delete files, Delta's v2 checkpoints, `gs://` and Azure, MLflow's new figures, upgrades, the example blocks of data over 100 GB, and the checker's other profiles.
