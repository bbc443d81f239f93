# Tests that the fixes of releases 0.7.0 and 0.8.0 made weaker

A developer who had written none of these changes compared each test with its earlier form. The figures are from the programs of 0.6.0 and
0.7.0. The tests in Rust were read, and not run.

## Still weaker

| Test | What changed | What it can now miss | What would restore it |
|---|---|---|---|
| The chain of warm starts in `warm_start.rs` | The cold start's floor fell from 0.3 to 0.25. | The warm start must reach 0.7 of the cold one, so its floor fell too, from 0.21 to 0.175. | A floor of 0.3 for the mean of several seeds, and 0.7 of that mean for the warm start. |

The lower floor hides no large loss. The test has only 83 rows of new classes, so each is worth 0.012. On rows that `synth` makes with the test's sizes:

| Release | Cold starts, with the seeds 0 to 5 | Their mean | The chain |
|---|---|---|---|
| 0.6.0 | 0.337, 0.361, 0.325, 0.313, 0.325, 0.361 | 0.337 | 0.325 |
| 0.7.0 | 0.289, 0.337, 0.301, 0.313, 0.337, 0.337 | 0.319 | 0.349 |

## Restored in 0.8.0

Another reviewer read the changes of 0.8.0 too. The simulator's checks and `tests/faults` were as strict as before, or stricter.

| Test | What was wrong | What it does now |
|---|---|---|
| `one-sweep-ends-anothers-hold` | The paused sweep no longer had to finish. | It has its first form again, since `tune` now submits an expired trial again. That passed 36 of 36 runs. |
| `hung-archive-mount-stalls-a-wait` | It passed on 0.7.0, which has the bug. Its pipe caught the writer of notes, and not the model's. | It waits for the notes first, and fails on 0.7.0. |
| The finished job in `tests/upgrades` | Any model passed. | It demands the recorded fingerprint. |
| `warm-week-starts-from-a-strangers-job` | A week that failed counted as right. | The week must succeed. |
| The drawn files of `bad_rows.rs` and `tables.rs` | A file with a quote could be refused. | Their former forms run too, with `multiline-csv`. Each passed 20,000 draws. |
| Swapped classes in `warm_start.rs` | The job need no longer be short, and nothing checked its length. | It must be the cold job and one more epoch. That is longer than in 0.6.0, for up to 8 points more. |

`plan_agrees_that_no_node_can_order_very_many_classes` has 48 MiB and longer rows, with the same assertions. The sketch of the rows took the
numbering past 46 MiB, so that step was refused first. With the former rows, 48 MiB admits a job that `plan` refuses. Nobody else has checked this change.

Three scripts could miss their moment on a slow machine. Two now score more files, and one repeats a set-up that came too late.

`test_a_bucket_gets_the_model_although_the_writer_and_the_leader_are_lost` failed now and then. It took any child of a node for the model's
writer. If it caught the writer of notes, it killed two of four nodes during a training that needs three. It now reads the command line.

## As strict as they were

| Test | What changed | Why it is as strict |
|---|---|---|
| `a_job_is_not_admitted_into_the_room_of_caches_until_they_have_gone`, which was new in 0.7.0 | The disks have a thirty-second to spare, and not an eighth. | Every assertion and seed is the same. The job must still wait, say why, and then finish, now on less disk. It does not probe the edge of admission, and did not before. |
| `advice-for-a-new-archive-expires-models`, which was new in 0.7.0 | The old archive is renamed, and not removed file by file. | The nodes see the same empty folder, and the verdict is unchanged. |
| `jobs_take_turns_if_the_nodes_can_hold_only_one_model` | In 0.7.0, only one of six pairs of jobs had to show a wait, because two could get separate nodes. | Now only one node can hold a model, and every pair must wait. |
| `test_gate.py` | Its seeds are 0, 2 and 4, and not 0, 1 and 2. | No failure was avoided: with an early Python package of 0.8.0, all six pairs of the old seeds pass the gate. None of them is worse at a tolerance of 0, so they no longer test the tolerance. The test demands such a pair. |
| `test_stored_parquet_is_refused_if_it_lacks_a_list_of_the_parent` | A file with `index` for `indices` must be refused when it is first submitted, and not at the warm start. | The same mistake is refused sooner, and the case of `values` is unchanged. But it **covers less**: it no longer reaches the refusal of stored data without `indices`, which data that 0.6.0 stored can still need. |

## Two promises changed with them

- DR3 now lets a refused drain drop caches. That is weaker. The models stay in the archive, but `--data-of` then fails for those jobs.
- DR4 no longer calls a restarted node an ordinary member, because copies avoid it. That protects DR1, and costs a step in a rolling restart.

## Release 0.11.0

| Test | What changed, and why |
|---|---|
| `test_a_small_child_of_a_large_parent_is_not_too_sure` | Its parent takes steps, because rows can no longer be added to a solved one. |
| The simulator's scenarios | Rows are added to vectors again. The encoder had always been the parent's, but a tiny parent can learn a column of noise so well that the check refuses them. Such a draw, and one with a solved parent, replaces the rows. |

## Release 0.10.0

The first full run on the merged code failed these tests. A reader who had not changed them found the following.

| Test | Why it failed | What changed, and what that costs |
|---|---|---|
| `served_model_is_replaced` | `predict --json` has the new key `mean_probability` | The key is left out of the comparison. It is as strict. |
| Five fault scenarios | Only `train` warned that an unsolved `--exact` job ended far from its optimum | They are unchanged. The warning left the list that a cluster must match, so Python no longer gives it, and `solver.rs` checks only that it is made. A cluster should measure the distance too. |
| The simulator's scenarios | Rows that were added to a parent of vectors were refused as another encoder's | `--new-rows add` is no longer drawn for vectors. Drawing the child with its parent's encoder would restore that. |
| `test_a_common_level_does_not_hide_a_matrixs_detail` | Top-1 was exactly 0.9, where 0.9.0 had 0.9003. Over six seeds the means are 0.9008 and 0.9013 | `>` became `>=`, which admits one more error in 3,000. |
| The year of forgotten merges | Every faulty model was now plainly worse, so the verdict "cannot tell" never came up | Half of the faults are milder. All of that file's made-up words lost their digits too, which did not mend it. [default-terms.md](default-terms.md) has the loss of accuracy behind it. |

A second reader then went through every change of that release to `crates/sim`, `tests/faults` and `tests/upgrades/release.py`. The Rust was
read, and not run. No limit, time-out or seed of a fault test was changed.

| What changed | Is it as strict? |
|---|---|
| The simulator's check for leaked copies allows one more of an object whose holders are all under notice, one by an admin's drain | **Slightly less.** The old check was wrong, since the manual of 0.9.0 already promised that copy. But the manual promises it only for finished models and uploads, when every node is under notice. The check allows it for any object, and looks only at its holders. It can miss one needless copy there, and no loss. |
| A job's stand-ins count among the objects that it keeps | Yes, and stricter: they need two copies too. They no longer count as leaks, but only while the job's record names them. |
| A simulated warm start is drawn with `--new-rows add`, `replace` or neither | Its checks are the same. At most a third of these jobs now have the default, which all had before, and none has fewer than half of its parent's rows. |
| A job that adds rows neither takes another's data nor lends its own | Yes. Only the new kind of job is left out. |
| With `--records-in-store`, three faults of etcd become a late write to the store | Yes. Without that option they are as before. |
| The simulator's expected model comes through the trials, the solver and the parent's rows | Yes. Every epoch is still compared bit for bit. As before, it shares that code with the nodes, so it shows no mistake in the learner. |
| The simulated archive can be moved, and etcd's session has a shared helper | Yes. The archive's faults come in the same order, and the trigger before a commit fires at the same point. |
| The set-up of `loses_a_block_beside_full_nodes`, and the bed in `scoring.rs` | Yes. Each was split so that a new test can use it, with the same arguments and assertions. |
| `served_model_is_replaced` | Yes. A server never gave `mean_probability`, and every row's probabilities are still compared. |
| `tests/upgrades/release.py` | Yes. It has one more release, for which an error must name both 0.8.0 and 0.9.0. |
| The promises DA19, SC5 and SC17 | DA19 and SC5 promise more. **SC17 promises less:** a model used to be served only if every step had passed, and now stays live if the week's labelling fails. The page's own rule forbids weakening a row. |

## Release 0.11.0

A reader who had made none of these changes read them, and did not run the Rust. No scenario or check of `tests/faults` that 0.10.0 had was changed.
Most of the tests below are new in this release, and were changed after their first form.

| Test | What changed | Is it as strict? |
|---|---|---|
| The shipping of pieces over a slow link | Six seeds of 24 cut the link to a rate of 5,000, and the job stalled. They now cut the power. One seed, with a rate of 60,000, is expected to stall | **No.** The test changed and the system did not. The stall is open, and in the README |
| `a_paged_job_outlasts_its_leader_and_goes_back_into_memory_when_the_node_returns` | The spools had to go while the job had three replicas. Now they must go after its end. Its rows changed twice | **No.** It no longer shows that the job goes back into memory, but only that it is cut again and leaks nothing |
| `test_a_small_child_of_a_large_parent_is_not_too_sure` | Its parent has `--epochs 11` | The bounds are the same. It **covers less,** since rows can no longer be added to its former, solved parent |
| The known issue of added rows of few classes | Its own case, with a new class, must now be refused. New tests allow the others to lose 2 points | Yes, as the known issue had the same 2 points. A draft's bound of 1 point is not in the history |
| The simulator's added rows | They are not drawn for a solved table, which is refused. They are drawn for vectors again, unless the job is refused as another encoder's | Stricter than in 0.10.0. But that exception steps round a **false refusal** of a tiny parent's own encoder |
| `a_slow_node_that_the_job_cannot_do_without_is_kept` | Six nodes, and not seven | Yes. The memory, seeds and assertion are the same, and of seven nodes the job could do without one |
| `much_of_the_term_lists_is_sent_while_pieces_are_being_parsed` | It counts bytes until the lists have been read, and not for 300 ms | Yes. The seeds and the bound are the same |
| The paces of parsing | One laggard among eight nodes is now named, and none among five | Yes. That is the new rule, and both sides of it are asserted |
| The limits of a message | The sizes have doubled with the limit | Yes |
| Addresses that are refused | `hdfs://`, where they had `gs://` or `abfss://` | Yes, since those now work |

Another reader, who had not made them either, read that release's changes to the simulator's `cluster.rs`, `faults.rs`, `job.rs`, `logs.rs`, `executor.rs` and `record_store.rs`, and to `regressions/ingest.rs`.
They add a fault, counts and backups, follow new signatures, and share three functions. No check, limit or seed changed. With 35 kinds of fault in place of 34, a seed may draw other faults than before.

## Release 0.12.0

A reader who had made none of these changes but the last read them, and did not run the Rust. No scenario of `tests/faults` was changed. New tests and renamed fields are left out.

| Test | What changed | Is it as strict? |
|---|---|---|
| `a_job_is_unchanged_if_a_node_is_lost_with_the_lists_that_it_has_made_and_fetched`, and `the_first_seeds_keep_every_promise` | They wanted a shard to be counted from fetched lists. Now any step that finds prefetched sections will do | **No.** Assembling can satisfy it, so the counting could stop using its lists unnoticed. The bits are checked as before |
| `records_in_a_store_keep_every_promise` | It has 2,500 seeds, because 1,500 gave 18 of the 20 deposed leaders' transactions that it wants | For the promises it is stricter, with the same first seeds and the same 20. But **a limit changed because the test failed,** and it would now miss a fall of 40% in that rate. Why the count fell was not shown |
| `new-categories-let-a-worse-model-pass` | It is unchanged, but fails with the chosen terms, and is now expected to | **No.** It is an open wrong answer. A new case with its former terms keeps what it showed |
| `test_corrections_do_not_hide_among_new_rows`, and its helper's other tests | They name the terms that they used to get | The data and bounds are the same. They **cover less,** since those are no longer the default terms |
| `a_warm_start_whose_vector_was_filled_in_is_as_good_as_a_cold_start_with_any_epochs` | The cold start takes the parent's terms | The equality stays. It **covers less,** since a default cold start may now differ from the warm one |
| `users_take_turns_and_the_queue_survives_a_restart` | It reads the order in which jobs got a node from the logs, and not the order of their ends from polls | Yes. A turn is the getting of a node, the expected order is the same, and each job must still finish |
| `a_job_finishes_although_its_only_files_are_behind_a_very_slow_link` | It must now pass, on eight seeds | Stricter |
| The simulator's jobs | A third of the text jobs have two scripts, half of the runs leave rows out of their tables, and a text's child takes its parent's terms | Yes. Every epoch is compared as before. Each earlier kind is drawn less often, and a seed may draw another job |
| The simulator's scoring jobs | A third of the seeds exclude and skip two labels | Yes. The expected count of rows is still exact |
| `test_gaps.py`, `test_warm_starts.py` and the two races of `test_cases.py` | Four expected failures and the races must now pass, and added rows may cost 1 point, and not 2 | Stricter. The known issue of missing texts now has a test of 60,000 rows |
| `reports_equal_the_reference` | The warning of an `--exact` job's distance may be absent [until it has been measured](checks-of-0.12.md#the-history-checker) | Yes, but for that one warning before it can be known. Another reader checked it |

A second reader, who had not made them, read the changes since 0.9.0 to the simulator's `files.rs`, `lib.rs`, `users.rs`, `promises/settled.rs`, `scenario/workload.rs`, `world/archive.rs` and
`world/etcd.rs`, and to `regressions/last_copies.rs`. All are as strict, but for the drained copy above. A job that adds rows to a parent no longer shares its data with another job there.

## The last changes of release 0.12.0

The checker read these, and did not run the Rust. It made only the last, which another reader checked. New tests and new fields are left out.

| Test | What changed | Is it as strict? |
|---|---|---|
| `expired-trial-ends-a-sweep` | A trial is now held from its submission, so the pause lasts until a later job has expired. The reply is delivered once and lost once | Stricter for a short pause. It **covers less** for one of over 15 minutes: the hold then lapses, and the trial is no longer submitted again |
| `archive-writer-passes-the-nodes-memory`, and the test of a small node's mapped code | The first must now pass, and no expected failure may pass by chance. The second also wants the code given back | Stricter |
| `test_gaps.py` | The case of 60,000 rows must pass, with a bound on both sides. Two tests have a larger size too | Stricter. The known issue has a new and narrower case |
| The queries of `lakes`, and a run's reader of `--out` | They give `--test-split none`, which is now demanded | Yes. The rows and the answers are the same |
| The simulator's tables | A third have `--label-names`, never from a shared folder. A child that the reference refuses as `add` becomes `replace` | Yes for the promises. But it steps round any such refusal, so **a false one would go unnoticed** there |
| Two tests of a forgotten merge in `test_label_map.py` | The worse model's wrong row is now in the merged class | The assertions are the same. The former model is now stopped by the top-1 of the old classes, so it no longer reached them |
| The simulator's estimate of a job's needs | It reads with the options of the last reading, as the leader does | Yes. Tight disks are about 1% larger for some tables, because the estimate was too low. Both checks of admission are unchanged |
| The simulator's log | The checker sees the same lines whether or not they are printed | Yes. Without printing it saw just those |
| A run's reader of `--out` | It asks about 150 rows, and not one | Yes. The check is the same, and no longer fails if the former model lacks one label |
