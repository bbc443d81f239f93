# The tests, run without their fixes

A test shows a bug only if it fails without the fix. Many of those that were written from 1be4038 to e5a49b2c had never
been run that way, and nor had a few earlier ones.

In a scratch copy of e5a49b2c, the essential lines of each fix were put behind switches that an environment variable turns
off, so that one build served for all. Each test ran with one switch off and with none, and the message of each failure
was read. In the tables, semicolons part things that were taken out one at a time. "(1be4038)" means that the test ran
against the program or the Python package of that commit. A test in **bold** is new or stricter, because none failed
before.

Three tests could not fail for their bugs, and have been mended:

- `a_source_file_that_hangs_stops_no_other_job` passed on the program of 1be4038, by waiting 45 s until the files stopped
  hanging. It now demands that the first file still hangs when the other job is done.
- `a_model_that_rounds_long_numbers_can_be_compared_with_one_that_does_not` used a model of format 1, which does not
  round. It now has one of format 3 too.
- `a_read_of_many_pages_gives_each_key_once_as_it_was_at_the_transaction` passed with no pages. It now bounds the largest
  allocation.

## Lost data

| Bug | What was taken out | The test that failed |
|---|---|---|
| [users-file-with-a-models-name-is-deleted](bugs/users-file-with-a-models-name-is-deleted.md) | The model's own list of files | `other_files_are_never_replaced` |
|  | The manifest as a second list; the check that the checksums are a model's | `either_list_of_a_damaged_model_says_which_files_are_its_own` |
| [delayed-removal-takes-good-copy](bugs/delayed-removal-takes-good-copy.md) | Sparing what was saved again, also across a review | `a_removal_that_was_held_spares_garbage_whose_bytes_have_been_committed_since` |
|  | Sparing what has lost a copy | `a_removal_that_was_held_spares_a_copy_whose_object_has_lost_another` |
|  | Each of the two checks for a suspected node | **`no_removal_is_sent_to_a_node_that_is_suspected`** |
|  | Keeping the old copy of what is being saved | **`an_old_copy_is_no_garbage_while_a_task_is_saving_its_object_again`** |
|  | The driver's call to the check | **`the_leader_is_asked_again_before_a_removal_that_was_held_is_sent`** |
| [old-node-of-another-history-is-let-in](bugs/old-node-of-another-history-is-let-in.md) | Distrust of an old position | `a_node_of_another_history_raises_the_alarm_however_many_leaders_have_passed`, `a_position_of_another_history_is_never_accounted_for_however_old_it_is` |
|  | The leader's writing of the archive | `a_node_that_has_missed_a_hundred_leaders_joins_and_needs_no_forced_recovery` |
|  | A recovery's writing of it | **`a_recovery_keeps_every_earlier_leader_in_the_history`** |
| [lasting-wrong-bytes-fail-job](bugs/lasting-wrong-bytes-fail-job.md) | Waiting without a limit | `a_job_outlasts_five_minutes_of_wrong_bytes_at_any_point_of_its_life` |
|  | Blaming the machine for a transfer's checksum | `bytes_that_a_link_or_a_disk_has_changed_are_not_the_fault_of_the_job`, `an_admitted_job_outlasts_ten_minutes_in_which_links_flip_bits` |
|  | The same for an upload that is parsed | **`an_upload_that_a_disk_has_changed_is_not_the_fault_of_the_job`** |
|  | The end of a validation; its cancellation | `a_validation_whose_inputs_cannot_be_read_ends_by_itself_or_can_be_cancelled` |
| [returning-garbage-aborts-leaders](bugs/returning-garbage-aborts-leaders.md) | Deferring copies | `the_garbage_and_the_surplus_of_returning_nodes_are_listed_a_little_at_a_time` |
|  | The node's list of them | `all_that_a_node_brings_back_is_collected_although_most_of_it_is_deferred` |
|  | Keeping them for a job with damaged records | `a_job_with_damaged_records_keeps_the_objects_that_were_deferred` |
|  | Giving up no object while there are any | **`an_object_is_not_given_up_while_a_node_has_copies_that_were_deferred`** |
| [overfull-leader-stops-repair](bugs/overfull-leader-stops-repair.md) | The sweep | `an_overfull_leader_repairs_every_object_and_removes_none`, `a_leader_that_is_too_small_for_the_lists_keeps_to_its_memory_and_still_repairs` |
| [rebuilt-normalizers-rewrite-their-epoch](bugs/rebuilt-normalizers-rewrite-their-epoch.md) | Remaking the recorded shards | `lost_normalizers_come_back_in_their_recorded_shards_on_other_slices` |
|  | Failing if the hash differs | `a_shard_is_made_from_the_parts_of_others_only_if_it_has_the_recorded_bytes` |
| [recover-loses-changes-made-on-full-disks](bugs/recover-loses-changes-made-on-full-disks.md) | Freeing the reserve | `a_replica_has_space_in_reserve_for_changes_that_come_when_its_disk_is_full` |
|  | The warning | `a_change_that_no_node_can_save_is_made_and_says_that_it_is_only_in_etcd` |
|  | (1be4038) | `test_a_change_that_no_node_can_save_comes_with_a_warning` |
| [emptied-etcd-raises-no-alarm](bugs/emptied-etcd-raises-no-alarm.md) | Finding the refused nodes | `a_cluster_can_be_recovered_after_a_job_was_submitted_to_the_emptied_etcd` |
|  | Skipping the job numbers | `the_job_numbers_of_a_cluster_that_a_recovery_replaces_are_not_used_again` |
| [interrupted-recovery-shuts-a-node-out](bugs/interrupted-recovery-shuts-a-node-out.md) | Remembering the replaced cluster | `a_node_that_founded_a_cluster_in_the_emptied_etcd_joins_after_an_interrupted_recovery`, `a_node_that_founded_a_cluster_in_the_emptied_etcd_joins_after_etcd_is_emptied_again` |
| [etcd-folder-restored-in-place-votes](bugs/etcd-folder-restored-in-place-votes.md) | (1be4038) | `a_write_survives_an_old_copy_that_is_written_over_a_members_folder`, `a_write_survives_a_volume_that_is_rolled_back`, `a_write_survives_a_volume_that_is_rolled_back_while_its_machine_is_down` |
| [etcd-members-disagree-unnoticed](bugs/etcd-members-disagree-unnoticed.md) | (1be4038) | `a_member_whose_writes_the_others_have_lost_takes_on_their_history` |
| [pre-recovery-etcd-disk-stops-other-members](bugs/pre-recovery-etcd-disk-stops-other-members.md) | (1be4038) | `a_disk_from_before_etcd_was_emptied_comes_back_as_a_new_member` |

## Wrong answers

| Bug | What was taken out | The test that failed |
|---|---|---|
| [huge-rows-spoil-sparse-data](bugs/huge-rows-spoil-sparse-data.md) | Leaving huge rows out | `a_few_huge_rows_do_not_spoil_sparse_data` |
| [many-tiny-columns-overfit](bugs/many-tiny-columns-overfit.md) | Muting | `few_rows_do_not_overfit_many_tiny_columns_of_noise`, `spikes_in_tiny_columns_of_noise_do_no_harm` |
|  | The exceptions for weak columns, correcting columns and rare classes, in turn | `many_tiny_columns_that_are_weak_but_real_are_learnt`, `a_tiny_column_that_only_corrects_another_is_learnt`, `a_tiny_column_that_marks_only_a_rare_class_is_learnt` |
|  | The limit for a warm start | **`a_warm_start_learns_although_tiny_columns_that_its_parent_used_have_become_noise`** |
| [unsampled-spikes-give-extreme-scores](bugs/unsampled-spikes-give-extreme-scores.md) | The limit on the factor; each feature's largest value | `spikes_do_no_harm_in_tiny_columns_that_may_be_useful` |
|  | The exception for a useful column; its warning | `one_outlier_does_not_keep_a_useful_tiny_column_from_being_learnt` |
| [small-columns-are-not-learnt](bugs/small-columns-are-not-learnt.md) | The lower limit for a useful column | `columns_that_vary_little_around_a_large_value` |
|  | The higher one for the others | **`a_timestamp_that_says_nothing_stays_small`** |
| [warm-start-chain-reports-false-loss](bugs/warm-start-chain-reports-false-loss.md) | Masses that are too small | `a_warm_start_measures_rows_whose_scores_are_far_under_its_parents` |
| [overwrite-that-keeps-the-time-goes-unnoticed](bugs/overwrite-that-keeps-the-time-goes-unnoticed.md) | Reading again; a reader's noticing the touch | `an_overwrite_that_puts_the_time_back_is_noticed_and_other_touches_do_no_harm` |
|  | The leader's second round | `every_piece_of_a_touched_file_must_give_the_same_chunks_once_more` |
|  | The step's report; that of a joined file which is not the last | **`a_step_reports_that_any_of_its_files_was_touched_after_they_were_listed`** |
| [gate-passes-on-mostly-unknown-text](bugs/gate-passes-on-mostly-unknown-text.md) | The refusal; the gate's failure; the exception for one label | `the_gate_does_not_pass_on_rows_that_no_model_understands` |
|  | The warning | `rows_on_which_both_models_only_guess_give_no_verdict` |
| [plain-lines-model-answers-a-header](bugs/plain-lines-model-answers-a-header.md) | Refusing a doubtful line; names like `uid`; the check in `predict` | `a_model_of_plain_lines_never_answers_a_header` |
|  | Looking up the model's labels | `a_first_row_whose_label_or_text_is_the_word_text_is_no_header` |
| [tsv-table-read-as-labelled-text](bugs/tsv-table-read-as-labelled-text.md) | Refusing an ambiguous line (b83b57a) | **`a_model_of_a_table_refuses_a_first_line_that_may_be_a_header_or_a_row_with_a_new_label`** |
| [unusual-tsv-header-becomes-a-class](bugs/unusual-tsv-header-becomes-a-class.md) | The refusal | `a_header_of_any_names_that_stands_out_does_not_become_a_class` |
|  | Allowing for many files | `one_of_many_files_may_well_start_with_a_rare_label_and_one_word` |
| [stray-quote-swallows-rows](bugs/stray-quote-swallows-rows.md) | Asking for eight labels (b83b57a) | `a_quoted_value_whose_lines_have_commas_is_one_value` |
|  | The warning for many lines of prose (b83b57a) | `a_quote_that_a_later_inch_mark_closes_does_not_swallow_the_rows_between` |
| [stray-quote-swallows-a-few-rows](bugs/stray-quote-swallows-a-few-rows.md) | The check in training; in a query; of a whole class; without labels | `a_few_swallowed_rows_are_known_by_their_labels` |
| [labels-merged-through-float](bugs/labels-merged-through-float.md) | Matching a rounded label in `compare` | **`a_model_that_rounds_long_numbers_can_be_compared_with_one_that_does_not`** |
|  | (1be4038) | `test_an_id_keeps_all_its_digits`, `test_an_id_that_is_not_utf8_is_written_only_where_it_can_be_kept` |
| [sorted-frame-is-read-by-position](bugs/sorted-frame-is-read-by-position.md) | (1be4038); a warm start's inheriting the note | `test_shuffled_numbers_are_not_read_as_the_indices_of_names_that_went_by_position` |
|  | The refusal in `serve` | **`test_a_number_is_no_index_for_a_model_whose_names_replaced_other_numbers`** |
| [warm-start-on-a-matrix-drops-the-names](bugs/warm-start-on-a-matrix-drops-the-names.md) | (1be4038) | `test_a_warm_start_on_a_bare_matrix_keeps_its_parents_names` |
| [python-tables-rewrite-labels](bugs/python-tables-rewrite-labels.md) | (1be4038) | `test_a_label_of_texts_is_not_rewritten_to_fit_on_a_line`, `test_a_feature_may_be_called_label_if_the_labels_are_given_apart` |

## Crashes and security

| Bug | What was taken out | The test that failed |
|---|---|---|
| [damaged-parquet-aborts](bugs/damaged-parquet-aborts.md) | The bound on gzip | `what_a_parquet_page_is_decoded_to_is_asked_for` |
|  | Taking the last of two sizes | `a_page_header_cannot_hide_its_size_and_gzip_pages_of_both_versions_are_read` |
|  | Walking the row groups | `a_row_group_cannot_hide_a_list_in_a_field_that_the_crate_reads_as_a_number`, `the_lists_within_a_row_group_are_counted` |
|  | The early check of a label's length | `a_label_that_is_too_long_is_refused_before_it_is_copied` |
| [small-leader-passes-its-memory](bugs/small-leader-passes-its-memory.md) | Reading in pages | **`a_read_of_many_pages_gives_each_key_once_as_it_was_at_the_transaction`** |
|  | Reading them at one revision | `a_read_of_many_pages_gives_each_key_once_as_it_was_at_the_transaction` |
|  | Counting the audit log; bounding it | `a_flood_of_long_events_is_counted_and_never_leaves_a_small_leader_overfull` |
| [abort-blamed-on-wrong-job](bugs/abort-blamed-on-wrong-job.md) | Counting the heap; the account for metadata | `a_refusal_is_blamed_on_the_job_that_took_the_memory_in_small_pieces_or_on_none` |
| [full-audit-log-cannot-be-read](bugs/full-audit-log-cannot-be-read.md) | The leader's pages; the client's reading on | **`the_audit_log_comes_in_pages_and_a_client_reads_them_all`** |
| [train-panics-without-proc](bugs/train-panics-without-proc.md) | The other source of the memory's size | `it_trains_where_proc_is_not_mounted` |
| [shared-path-reveals-outside-folders](bugs/shared-path-reveals-outside-folders.md) | Refusing `..` outside the roots | `nothing_outside_the_roots_can_be_named` |
|  | The client's removal of `..` | `a_shared_path_may_climb_out_of_the_working_folder` |
|  | Refusing other processes' links | **`a_path_does_not_show_where_another_process_is_working`** |
| [replayed-greetings-keep-far-clients-out](bugs/replayed-greetings-keep-far-clients-out.md) | The pass; dropping copies; sharing by address | `a_far_caller_keeps_its_place_while_strangers_replay_greetings` |
|  | Checking the pass | The unit test of a changed pass |
| [idle-sockets-lock-everyone-out](bugs/idle-sockets-lock-everyone-out.md) | Demanding a whole greeting | `only_a_whole_greeting_begins_a_handshake` |
| [hostile-users-block-long-requests](bugs/hostile-users-block-long-requests.md) | Giving way to a user; to a task; noting slow users; ending revoked calls, in turn | `any_number_of_slow_users_leave_room_for_another`, `a_slow_query_gives_up_memory_that_a_task_waits_for`, `users_who_are_all_slow_do_not_keep_ending_each_others_requests`, `a_revocation_ends_an_upload_or_a_query_that_is_under_way` |

## The rest

| Bug | What was taken out | The test that failed |
|---|---|---|
| [hung-source-file-freezes-nodes](bugs/hung-source-file-freezes-nodes.md) | Reading through `SourceThreads` | **`a_source_file_that_hangs_stops_no_other_job`**, **`a_step_is_not_started_on_a_path_whose_earlier_reading_has_not_returned`** |
|  | A thread outside the pool | **`work_that_hangs_apart_takes_no_thread_of_the_shared_pool`** |
|  | Noting abandoned reads; the last place for ingest, in turn | `abandoned_reads_keep_little_memory_and_only_hold_up_their_own_file_until_they_are_many`, `files_that_hang_leave_another_job_a_place` |
| [twin-nodes-evict-each-other](bugs/twin-nodes-evict-each-other.md) | The leader's refusal | `of_two_running_nodes_with_one_name_only_one_gets_sessions`, `a_second_node_of_one_name_is_refused` |
|  | Asking before a term is ended | `a_node_with_the_leaders_name_neither_ends_its_term_nor_complains_of_it`, `a_second_node_of_one_name_is_refused` |
| [slow-link-fails-upload](bugs/slow-link-fails-upload.md) | Smaller steps; the repeated go-ahead; fewer transfers | `a_slow_link_carries_an_upload_a_query_and_a_download` |
|  | Excusing failures; putting off hedges | **`only_while_a_slow_transfer_moves_are_hedges_put_off_and_a_few_failures_excused`** |
|  | Short bursts from a node; from a client, in turn | `a_node_answers_a_client_in_short_bursts`, **`a_client_sends_in_short_bursts`** |
| [command-by-name-waits-twice](bugs/command-by-name-waits-twice.md) | The shared limit | `the_requests_of_a_quick_command_share_one_time_limit` |
|  | (1be4038) | `test_a_command_by_name_gives_up_in_time` |
| [export-passes-its-memory-bound](bugs/export-passes-its-memory-bound.md) | Not opening the whole catalogue | `an_export_never_holds_the_whole_vocabulary` |
| [same-key-again-is-refused](bugs/same-key-again-is-refused.md) | Asking for the key's job, in the client; in the command | `test_a_repeated_key_needs_neither_the_parent_nor_the_files` |
| [repeated-submission-waits-for-its-pipe](bugs/repeated-submission-waits-for-its-pipe.md) | Opening without waiting | `a_repeated_submission_does_not_wait_for_ever_for_its_named_pipe` |
| [line-limit-follows-smallest-node](bugs/line-limit-follows-smallest-node.md) | The limit of 256 MiB | `an_upload_on_small_nodes_is_parsed_by_a_large_one_and_so_is_a_long_line` |
|  | Reading on inside quotes | `a_quote_that_is_never_closed_is_not_taken_for_a_lack_of_memory` |
| [local-parts-orders-files-differently](bugs/local-parts-orders-files-differently.md) | Telling two files of one name apart | `a_path_through_a_link_and_back_may_name_another_file` |
| [refusal-passes-the-memory](bugs/refusal-passes-the-memory.md) | Counting the search | `too_many_numbered_features_are_refused_within_the_memory` |
| [tune-ignores-its-held-out-rows](bugs/tune-ignores-its-held-out-rows.md) | Counting the rows; leaving out weights, in turn | `tune_keeps_to_its_memory_however_many_rows_are_held_out`, `a_label_may_have_a_weight_although_all_its_rows_are_held_out` |
| [parent-of-strings-refuses-raw-text-files](bugs/parent-of-strings-refuses-raw-text-files.md) | (1be4038) | `test_a_model_of_strings_can_start_a_job_on_raw_text_files` |
| [late-submission-outlives-deleted-list](bugs/late-submission-outlives-deleted-list.md) | The check of the next job's number | `a_late_repeat_never_brings_a_job_back_however_many_others_were_deleted_after_it` |
| [paused-query-loses-its-epoch](bugs/paused-query-loses-its-epoch.md) | Recording readers | `a_silent_reader_keeps_its_epoch_across_an_election_until_it_has_finished` |
|  | Remembering those that have finished | **`a_late_note_does_not_open_a_reader_that_has_finished`** |
| [status-hides-unreadable-copies](bugs/status-hides-unreadable-copies.md) | The count; its line of text, in turn | `jobs_name_the_nodes_that_cannot_read_what_they_wait_for`, `only_a_node_that_cannot_read_some_copies_is_named_below_the_table` |
| The limit CV16 | Naming the nodes that the leader does not hear | `a_job_that_needs_a_node_which_is_cut_off_from_the_leader_names_both_and_waits` |
| [absent-node-refuses-job-that-fits](bugs/absent-node-refuses-job-that-fits.md) | Judging on all members | `a_job_that_fits_with_a_member_that_is_down_waits_for_it`, `a_job_that_waits_for_a_member_is_refused_once_that_is_forgotten` |
|  | Naming the job whose files are in the way | `a_job_that_waits_for_a_node_names_another_whose_uploads_wait_on_the_disks` |
| [queued-jobs-wait-for-each-other](bugs/queued-jobs-wait-for-each-other.md) | Leaving out the queue's reservations; saying what is lacking, in turn | `queued_jobs_do_not_wait_for_each_others_reservations_when_disk_has_been_lost`, `a_queued_job_says_what_memory_it_lacks_if_no_job_is_left_to_wait_for` |
| [jobs-wait-for-disks-that-are-empty-again](bugs/jobs-wait-for-disks-that-are-empty-again.md) | Passing a shortage on | `jobs_do_not_wait_for_empty_disks_behind_one_that_waits_for_a_node` |
| [high-priority-waits-for-the-large-node](bugs/high-priority-waits-for-the-large-node.md) | Taking a node; a loan; working space, in turn | `a_job_takes_the_only_node_that_is_large_enough_from_a_job_behind_it`, `a_step_takes_its_memory_from_the_slices_of_a_job_behind_it_but_not_of_one_ahead`, `a_job_does_not_wait_for_the_working_space_of_one_of_lower_priority` |
| [rereading-files-waits-for-own-slices](bugs/rereading-files-waits-for-own-slices.md) | A loan | `a_job_that_must_read_its_files_again_gives_up_its_idle_slice_unless_a_node_may_return` |
| [many-epochs-are-refused](bugs/many-epochs-are-refused.md) | Judging on fewer nodes | `a_job_of_very_many_epochs_is_kept_to_the_nodes_whose_records_fit` |
| [uneven-rows-admitted-then-stalled](bugs/uneven-rows-admitted-then-stalled.md) | The worst case | `a_job_with_a_few_very_long_rows_is_refused_or_finishes_on_any_memory` |
| [long-feature-names-admitted-then-failed](bugs/long-feature-names-admitted-then-failed.md) | The worst case | `a_job_is_refused_if_no_node_can_assemble_its_largest_page` |
| [advised-memory-is-refused-again](bugs/advised-memory-is-refused-again.md) | The estimate of the summary; the search, in turn | `the_advice_for_many_long_labels_covers_every_step`, `the_memory_that_a_refusal_advises_is_enough_and_not_far_more` |
| [many-shared-files-never-finish-ingest](bugs/many-shared-files-never-finish-ingest.md) | Joining files; the backlog; the advice, in turn | `many_small_files_are_parsed_in_few_steps_wherever_they_are`, `the_pieces_are_looked_at_a_bounded_number_of_times_and_again_after_a_loss`, `a_list_of_files_that_is_too_long_for_a_message_is_refused_with_advice` |
| [summaries-fill-the-disks](bugs/summaries-fill-the-disks.md) | Joining files; the advice; waiting for file systems, in turn | `a_thousand_small_tables_fit_where_their_summaries_would_not`, `the_disk_that_a_refusal_advises_is_enough_even_if_the_files_could_not_be_counted`, `a_job_that_fits_outlasts_file_systems_that_are_full_for_a_while_and_is_told_if_they_stay_so` |
| [tight-disks-stall-jobs](bugs/tight-disks-stall-jobs.md) | Saving in parts; trying any disk; waiting for a copy's report, in turn | `a_summary_that_is_larger_than_any_disk_is_saved_in_parts`, `a_task_may_try_to_save_though_the_estimate_of_its_output_fits_nowhere`, `a_class_block_keeps_its_first_writer_until_that_result_is_lost` |
| [profiles-fit-on-no-small-disk](bugs/profiles-fit-on-no-small-disk.md) | Saving in parts | `a_job_whose_profiles_fit_on_no_disk_finishes_on_the_disks_that_its_refusal_advises` |
| [lap-batch-fits-on-no-small-disk](bugs/lap-batch-fits-on-no-small-disk.md) | A destination for each block | `batches_are_spread_over_as_many_small_disks_as_they_need` |
|  | (1be4038) | `a_batch_of_class_blocks_that_is_larger_than_any_disk_is_spread_over_several` |
| [job-that-fits-is-refused](bugs/job-that-fits-is-refused.md) | The measured sizes in `plan` | `plan_knows_from_an_earlier_job_how_much_disk_long_labels_take` |
| [own-etcd-fills-and-stops-the-cluster](bugs/own-etcd-fills-and-stops-the-cluster.md) | Telling the clients | `clients_are_told_that_etcd_is_full_and_the_cluster_goes_on_once_it_is_not` |
| [refused-cluster-up-rewrites-its-settings](bugs/refused-cluster-up-rewrites-its-settings.md) | The early check | `a_node_refuses_a_folder_of_another_version_and_leaves_it_alone` |
| [replaced-etcd-member-stays-a-voter](bugs/replaced-etcd-member-stays-a-voter.md) | (1be4038) | `a_member_at_a_new_address_takes_the_old_ones_place_once_all_have_the_new_list` |

## The guards of a warm start

These were taken out in the same way, when [the guards were last changed](bugs/changed-column-wrecks-a-warm-start.md).

| Bug | What was taken out | The test that failed |
|---|---|---|
| [spikes-in-a-useful-tiny-column-give-extreme-scores](bugs/spikes-in-a-useful-tiny-column-give-extreme-scores.md) | Leaving out a column that lacks its limit; doing so with `--exact` | `weights_that_need_their_limits_do_not_wreck_a_child_that_lacks_them` |
|  | The column that has gone; the one that has moved; the centre in the intercepts | `a_column_far_from_zero_may_go_or_move_before_a_warm_start` |
|  | Comparing the widths of the limits | **`a_tiny_column_may_grow_or_be_penalised_in_a_warm_start`** |
|  | Trusting a like limit; counting the child's factor; keeping a wide column | **`a_child_inherits_a_column_whenever_that_is_safe`** |
|  | A node's ignoring the limits of an exact parent's data | `test_a_cluster_clamps_and_measures_as_one_machine_does` |
| [changed-column-wrecks-a-warm-start](bugs/changed-column-wrecks-a-warm-start.md) | The wider bound for a dense column | **`a_sentinel_in_a_small_column_does_not_wreck_a_small_child`** |
|  | Sparing a sparse column; a child of few rows; a column that is not centred | **`a_child_inherits_a_column_whenever_that_is_safe`** |
|  | Asking whether the job has its own `C` | **`a_tiny_column_may_grow_or_be_penalised_in_a_warm_start`** |
|  | The column that has grown; moved; gone | **`an_ordinary_column_may_change_or_go_before_a_warm_start`** |
|  | Sparing rows that have grown as a whole | `a_warm_start_adds_up_the_class_blocks_at_any_scale` |
|  | Auditing a child of e5a49b2c without the guards | **`models_of_an_early_build_of_this_recipe_pass`** |
| [first-loss-is-low-on-rows-of-another-scale](bugs/first-loss-is-low-on-rows-of-another-scale.md) | The floating sum | `a_warm_start_adds_up_the_class_blocks_at_any_scale` |
|  | The fixed one for e5a49b2c | `models_of_an_early_build_of_this_recipe_pass` |
| [warm-start-forgets-a-rounded-label](bugs/warm-start-forgets-a-rounded-label.md) | Matching as the parent reads | `it_inherits_a_class_whose_label_the_parent_has_rounded`, `a_warm_start_matches_the_categories_that_its_parent_has_rounded` |
|  | Choosing the commonest label | **`it_inherits_a_class_whose_label_the_parent_has_rounded`** |

## What no test showed

- Unmapping a small node's code ([small-leader-passes-its-memory](bugs/small-leader-passes-its-memory.md)).
  `a_leader_that_is_too_small_for_the_lists_keeps_to_its_memory_and_still_repairs` stays within its 64 MiB without that
  and without the pages. It fails on 1be4038, but for the lack of repair.
- [full-share-keeps-the-combiner-out](bugs/full-share-keeps-the-combiner-out.md), and the rebuild of a partly saved batch
  ([lap-batch-fits-on-no-small-disk](bugs/lap-batch-fits-on-no-small-disk.md)). The seed and the test that had found them
  no longer met them. Those files name their present tests.
- Not checking whose a checkpoint's files are. That changes nothing, because a damaged checkpoint is removed when its job
  starts again.
- `a_paused_node_is_still_passed_over_on_a_slow_link` guards against a fix that goes too far. It had no bound on the
  time, and still passed with a timeout 16 times as long. A pause may now cost 3 s, and costs up to 1.6 s.

## What was not tried

- The parts of the fixes in etcd's launchers one by one, with their unit tests, and the compaction of a full etcd.
- The two later fixes to what a recovery replaces (d46a0b13).
- The bound on the long reports that wait for the leader, the two connections for each MiB, and the smaller parts of the
  other fixes that the tables do not name.
- The fixes before 1be4038, apart from those in the tables, and the other fixes after e5a49b2c.

## Recovery, the client and Python

Nine Rust tests of the fixes from dc6834c9 to f1eb4da1 ran in one build that had each fix taken out, and all nine failed. The
tests of those fixes in `tests/known_issues` and `python/tests` ran against the program and the package from before them, and
all failed too. So did those of the later mends, except two that were not run without theirs: the validation that waits for a
displaced node, and the expiry that is set again after a recovery. The testers' scripts showed both on the earlier program.
