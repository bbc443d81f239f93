# Tests that the fixes of release 0.7.0 made weaker

A developer who had written none of these changes compared each test with its earlier form. The figures are from the programs of 0.6.0 and
0.7.0. The tests in Rust were read, and not run.

## Still weaker

| Test | What changed | What it can now miss | What would restore it |
|---|---|---|---|
| The chain of warm starts in `warm_start.rs` | The cold start's floor fell from 0.3 to 0.25. | The warm start must reach 0.7 of the cold one, so its floor fell too, from 0.21 to 0.175. | A floor of 0.3 for the mean of several seeds, and 0.7 of that mean for the warm start. |
| `one-sweep-ends-anothers-hold`, which was new in 0.7.0 | The paused sweep had to finish. Now it is killed, and its parent must only still be listed. | Any harm to the sweep but the parent's expiry, such as the loss of its own trials. It still shows the bug that it was written for. | Pausing the sweep only once etcd shows its newest trial as `held`, and then letting it finish. |

The lower floor hides no large loss. The test has only 83 rows of new classes, so each is worth 0.012. On rows that `synth` makes with the test's sizes:

| Release | Cold starts, with the seeds 0 to 5 | Their mean | The chain |
|---|---|---|---|
| 0.6.0 | 0.337, 0.361, 0.325, 0.313, 0.325, 0.361 | 0.337 | 0.325 |
| 0.7.0 | 0.289, 0.337, 0.301, 0.313, 0.337, 0.337 | 0.319 | 0.349 |

The sweep's failures have a cause in the product. `tune` holds a trial only after `submit` has returned, so a client that is paused in between
for longer than the age of expiry loses that trial. A hold lapses after 15 minutes anyway, so the gap matters only under a shorter age.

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
