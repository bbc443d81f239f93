# The tests that changed in 0.13.0

A tester who wrote none of the changes read every change to an existing test since 0.12.0 (53c71e05), up to fe001920. The changes were read, and the suites were not run for this.
Up to that commit, no test file was deleted, no seed was changed, no test of 0.12.0 was loosened, and docs/guarantees.md is unchanged. **Some were loosened later:** see the last list. One new test has lost an assertion, which is now an expected failure of its own.

## Tests of 0.12.0

| Test | Change | Verdict |
|---|---|---|
| `a_row_that_only_one_model_cannot_read_is_left_out_for_both` | Now `..._is_wrong_for_that_model`. It has the same inputs, exact counts, and the limit on bad rows. | Follows the changelog: the gate counts such a row as wrong. |
| The snapshot `scoring__explanations` | Each contribution among three classes is 1.5 times as large. | Follows the changelog: `--explain` no longer understates. |
| `rows_on_which_both_models_only_guess_give_no_verdict` | 20 rows must now be called too few. | Follows the changelog, and is stricter. |
| `a_large_class_that_is_lost_fails_the_gate_although_no_mean_shows_it` | A tiny class may no longer go. | Follows the changelog, and is stricter. |
| `test_the_test_rows_are_judged_here_and_on_the_nodes` | A label that only the old model skipped is counted. One assertion became three. | Follows the changelog. |
| `texts_that_share_their_words_are_joined_shortest_first` | Now `texts_stay_apart_even_if_they_share_their_words`. | Follows the changelog: texts are not joined unasked. |
| `a_cluster_chooses_the_terms_that_one_machine_does` | It requires that no texts are joined. The bits are checked as before. | Follows the same change. |
| python/tests/test_chosen_terms.py | Its jobs ask for the join, so joined texts are still covered in every way of training and scoring. | Follows the same change. |
| `a_node_that_has_no_leader_stops_soon` | It now covers a node without copies, which ends soon. A new test has nodes with copies, which wait. | Follows the changelog. |
| `test_an_unclear_map_is_refused` | The header `new,old` is no longer refused, and an open quote has taken its place. A unit test requires that such a header is read by its names. | Deliberate. The changelog gives the new forms of a map, but not this one. |
| `test_a_table_in_a_bucket_with_renamed_labels_gives_answers_in_the_bucket` | It looks under `answers-`, and not `answers-1/`. | Follows the changelog. It no longer checks the job's number in the name. |
| `lose_blocks_beside_full_nodes`, for three tests | 1,200 rows in place of 400, after a failure. With 400 the nodes could by chance keep every block, so the case was not set up. | As strict. The load is heavier, and every assertion and seed is kept. |
| `a_leader_wakes_after_the_entries_that_follow_its_last_have_been_removed` | It makes changes while it waits, since a read makes no entry. | As strict. |
| `a_thousand_nodes_replace_a_silent_leader_with_few_requests` | Under 8,000 requests and 50 conflicts, where it allowed 25,000 and 500. | Stricter. |
| crates/sim/tests/regressions/recovery.rs | Most tests also run with the records in a store. All still run with etcd. | Stricter. |
| The simulator's store of records | It has pages, a capacity and restores. A verdict goes unchecked only if the store went back meanwhile, which it could not before. | As strict. |
| The simulator's reference for `--exact` | It measures the distance on all rows. | Follows the changelog. |
| `test_a_one_hot_category_does_not_starve_columns_in_large_data` | The case of 4,200 classes must now pass, with the same margin. | Stricter. |
| `test_a_job_of_rare_features_says_that_it_is_far` | It must now pass, on two inputs, and state half of the distance. | Stricter. |
| `test_a_cell_that_some_classes_lacked_may_be_missing_by_chance` | It has other data, on which doubting every gap cannot pass, and one more assertion. It is still expected to fail, at the same limit. | Stricter. |
| `Folder::refusal` and `objects_give_the_same_data_as_files` | They check the error's kind as a user gets it. The messages are the same. | As strict for users. |
| `no_output_replaces_an_input`, `a_connection_is_used_only_if_the_roster_lists_both_ends`, `test_a_live_week_is_repeated_until_an_earlier_map_is_corrected`, tests/upgrades | More cases, and release 0.12.0. | Stricter. |
| The leader's tests, `users.rs`, `connections.rs` | New arguments and fields only. | As strict. |
| tests/bugs/test_cases.py | An open bug's script that is marked `May not show` may pass or be skipped. Twelve new ones have the mark, and the two that the last list reopens. A fixed bug's script cannot use it. | As strict for every other case. |
| Other files that changed | They have only gained tests. | As strict. |

## Promises in tests/faults/PROMISES.md

| Id | Change | Verdict |
|---|---|---|
| DR5 | A node with copies and no leader waits, where it ended within seconds. | Weaker in time, so that no copy is lost. The changelog gives it. |
| RN9 | A changed input may also fail a job that has yet to read it. The job reads the pinned inputs. | It states what a pin implies. 0.12.0 failed such a run too. |
| RN3, SC15 | Two machines must see the model, and the rows must rule out a loss. | Stronger. |

## New tests that were changed afterwards

| Test | Change | Verdict |
|---|---|---|
| `test_the_log_loss_that_many_new_classes_cost_is_excused_beyond_a_rows_best_few` | 100 classes in place of 300. Both inputs were tried with and without the fix. | Stricter. The first passed without the fix, and the second does not. |
| `test_a_row_that_one_model_cannot_read_is_wrong_for_it` | It no longer requires that a frame gives the segments that its file gives. That fix refused plain use of `--old-data`, and was undone. | **Loosened.** Such a row counts in no segment, as an expected failure now shows. |
| tests/upgrades/0.12.0 | The cluster and its answers were saved again, because a stalled disk had left the first one's replicas behind its records. No assertion has changed. | As strict, if that is the cause. The saved files were not examined. |
| run-that-may-not-overwrite-never-ends | It requires the refusal and the right's name, where a model would also do. It waits 200 s for 120 s, and no longer slows the writing. | As strict, since no model is written now. |
| `a_log_that_goes_back_stops_its_leader_and_can_be_read_beyond_the_gap` | It waits until a follower's last look is stale, and its clients' leases differ. | Every assertion is kept. |

`test_a_server_follows_a_store_in_a_bucket_within_a_second` is new, and requires that of only the quickest of eight changes.

## Scripts whose set-up a fix took away

| Script | Replacement | Verdict |
|---|---|---|
| upgrade-loses-rows-that-were-saved-from-memory | `no_migration_begins_while_a_job_trains_on_rows_from_a_memory`, `no_record_is_migrated_while_a_job_trains_on_rows_from_a_memory` | Fair. On the real system the upgrade ended with status 2, 0.11.0 trained the job on, and the upgrade worked once the job was cancelled. After that, neither release had the rows for `--data-of`. The first test calls only the check, so the second was added, which goes through the migration. No test in the project has the former release take the cluster back. |
| machine-without-the-states-mount-waits-for-ever | `only_a_lasting_absence_from_a_volume_that_is_there_ends_the_run`, `a_machine_that_may_have_a_state_of_its_own_does_not_wait_for_ever` | Fair. The script's 45 s would end sound runs. The second test was added after this check, and has the limit of 15 minutes. |

Two tests of `recovery::` in the simulator were changed later. They connect again, because a client now stays with the cluster that first answered it.
These were changed after the reading too. Another tester read all but the clone's case and the last, and found the first two, the half-trained job's and the bucket's case looser than before.

- `much_of_the_term_lists_is_sent_while_pieces_are_being_parsed` misses its bound of 0.75, with 0.83, and is now an expected failure that must stay under 0.9. It is a plain test again, with its first bound.
- Seed 2 of `a_slow_nodes_steps_are_repeated_by_idle_ones` misses its bound, and is an expected failure of its own. Seed 20 takes its place. It is back in that test, since [its cause was mended](straight-to-the-homes.md#the-simulators-two-bounds).
- `a_rebuild_fits_beside_a_half_written_epoch` counts the accepted results, since a request for the status could miss the moment.
- `a_node_that_has_no_leader_and_no_copies_stops_soon`, which is 0.12.0's test renamed, expects the refusal that a node with a replica of the records now gives.
- `new-archive-lacks-deleted-jobs-models` gives `--forget-archive` after it renames the archive, as the changelog now asks.
- `test_a_half_trained_job_keeps_its_epoch_and_its_advice_works` accepts a job whose saved records show that it had ended. One of 0.12.0's three had, so that release has no half-trained job on shared files.
- `test_iceberg.py` accepts either guard's words for an output inside a table, and `test_stores.py` gives its Iceberg log a real name.
- `state-in-a-bucket-takes-the-leader-past-its-memory` and `cloned-member-runs-beside-its-original` each showed their bug once on a crowded machine. They are open again, and marked `May not show`.
- `users_take_turns_and_the_queue_survives_a_restart` failed once, when the last job's schedule was ready first and it had the idle node for a quarter of a second. A start that a job gives up to those before it no longer counts.

## Set-ups that raced

[unsteady-tests.md](unsteady-tests.md) has the causes. No verdict, limit or seed of these has changed.

| Test | Change |
|---|---|
| `full-memory-and-disk-save-no-lost-block`, `full-node-never-saves-lost-blocks-again` | They also wait until the third node has loaded the rows, which their text takes for granted. |
| `one-expired-token-fails-an-admitted-job`, `googles-expired-token-fails-an-admitted-job` | The nodes are restarted while the job is queued, so that it must fetch its file again and meet the fault. |
| `state-in-a-bucket-takes-the-leader-past-its-memory` | Its bug is fixed, so it must pass, and has lost the mark `May not show`. Stricter. |
| `leader-whose-out-hangs-never-gives-way`, `ended-run-leaves-its-rows-on-the-machine` | The machines are paused after the same epoch as before, while the fault is set up. Neither had failed, but the first had only 0.65 s before its job ended. |

## With the work on speed

A tester of `run` read these, and the set-ups above but for the last row. It found none looser, though the two cases of expired tokens now cover only a job that has been through a restart.

| Test | Change |
|---|---|
| `revocation-is-not-noted-and-nobody-is-told`, `cloned-member-runs-beside-its-original` | Their bugs are fixed, so they must pass. The first waits 180 s for its set-up, and not 60. |
| `test_gate_proof.py` | It has lost its expected failure, and has its assertion on segments back. |
| `the_store_keeps_only_the_last_weights_and_nothing_of_a_deleted_job` | Its exact count has two more objects: the data's statistics and the order of the classes. |
| The planner's test of the plain cut | It no longer expects that cut when no home is absent. [That is the design](lanes.md), and another test expects the opposite. |

`test_run.py` expects the symptom of [an open bug](bugs/run-never-ends-without-an-early-epochs-normalizers.md) that shows only in some runs. Nobody else has read that change.
