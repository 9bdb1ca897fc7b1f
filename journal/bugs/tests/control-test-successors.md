# The old queue's tests, ported to the state machine

`control/` replaced the queue, whose tests were the most exact statement of what release 0.4.0 promises. Deleting them would have
left only the invariants of the exhaustive search. So they were ported. Cases without I/O moved to `tests/control/`. Those on a real
leader or cluster stayed, including the random write sequences, whose reference model is unchanged.

## Defects that the port found

The write sequences passed with the defects of `control/` in place, so the single cases were needed.

| Defect | Rule now |
|---|---|
| A request kept a queued one's `allow_label_change` after that was cancelled, and changed the label | The permission is shared while its retrain is queued, and passed on only by supersession |
| A cancellation ended a later request for corrected files | Such a request is a resubmission |
| An automatic follow-up of rewritten files lowered the coverage, and a request for a corrected window could not | Only a requested correction may lower it |
| A repetition with other change times undid a queued request, and set no `follow_up_id` | It is a follow-up, which ends no queued retrain |
| A delayed copy of a request repeated its partial retrain | A copy asks for no follow-up |
| A request for a chosen partial model got 200 and did nothing | It is refused, and names `--allow-older` |
| A failure stayed reported after a follow-up had resolved it | A follow-up hides only its own retrain's failure, or one on replaced files |
| `reserved_columns = []` had another id than its omission | The id uses the normalized set |
| A worker that disconnected while a term read its state was never expected (seen in 1 of 3 runs) | Departures count from the election |

## Rules that changed an expectation

1. A retrain's id is stable. Corrections, shorter windows and follow-ups are attempts under it.
2. After a decision, only a snapshot above the watermark or a later `allow_older` publishes, also for corrected files.
3. A name that nothing orders needs `allow_older`, a pattern or a logical time.
4. Repeating a cancelled retrain needs a revision, even with other files.
5. The limit of 32 is for each target, and no etcd transaction limits a change.
6. Admission knows no id of an earlier release. `tests/upgrade` covers the importer.

These differences follow from the design, but were not its aim:

- A. Admission does not read the version log. A request for an expired retrain is therefore a new one: it is refused where 0.4.0 returned
  the replaced retrain's id, and an expired candidate or rejection is trained again. Returning the id without comparing the files would
  accept a correction and ignore it. The retrain in service never expires.
- B. A model keeps a record for each of its last 2,100 snapshots, so the state grows until then.
- C. A repetition without a revision that finds no other files counts as a copy, so it does not outrank a cancellation. Nor does a
  repetition with the same files outrank a cancellation without a revision. In 0.4.0 both did if the repetition got another id.
- D. After a revert, a request whose window has only lost snapshots gets the replaced retrain's id, and one whose window has gained any is
  refused. 0.4.0 refused some of the former, and answered some of the latter with the id. Neither trains anything.
- E. An automatic follow-up with less coverage is discarded, so there is no failed one whose cancellation would end the chain.

A submission is now confirmed by the archive's majority. So `test_round_that_cannot_reach_a_majority_is_delayed_and_retried` submits
with a paused worker before it pauses the followers. Its assertions and limits are unchanged.

## Successors

Names omit `test_`. A test that is not listed has kept its name, in `tests/control/` or `tests/nodes/coordinator/`.

| Deleted test | Successor | Rule |
|---|---|---|
| `snapshots_are_ordered_only_by_their_numbers` | control/test_queue_order.py: `snapshots_are_ordered_only_by_their_logical_times`<br>control/test_queue_order.py: `unordered_name_needs_allow_older` | 3 |
| `failed_retrain_starts_a_new_attempt_above_the_head` | control/test_queue_order.py: `failed_retrain_starts_a_new_attempt_without_its_rounds` |  |
| `snapshot_without_a_manifest_supersedes_nothing` | control/test_queue_order.py: `incomplete_snapshot_supersedes_nothing` |  |
| `oversized_input_is_refused_and_supersedes_nothing` | coordinator/test_http_api.py: `invalid_requests_get_typed_errors_and_change_nothing` |  |
| `stored_size_is_flat_over_a_month` | control/test_queue_order.py: `stored_size_grows_only_by_a_small_record_for_each_snapshot` | B |
| `store_matches_the_queue_after_any_sequence` | control/test_queue_order.py: `documents_match_the_state_after_any_sequence` | 5 |
| `cancellation_ends_every_retrain_of_its_request`<br>`cancellation_that_precedes_a_waiting_repetition_is_refused` | control/test_cancellations.py: `cancellation_ends_a_shortened_window_and_its_repetition`<br>control/test_cancellations.py: `delayed_cancellation_does_not_end_a_later_request_for_corrected_files` | 1, C |
| `cancellation_of_a_waiting_retrain_ends_its_listed_repetition`<br>`cancellation_ends_a_repetition_whose_snapshot_has_only_gained_a_manifest`<br>`later_waiting_request_outlasts_a_cancellation_only_with_other_files` | control/test_cancellations.py: `cancellation_ends_a_repetition_with_any_files` | 1, 4 |
| `plain_repetition_after_a_cancellation_is_refused_at_once` (xfail) | control/test_cancellations.py: `repetition_outlasts_a_cancellation_only_if_it_was_sent_after_it` |  |
| `second_cancellation_of_an_id_ends_its_waiting_resubmission`<br>`second_cancellation_ends_a_resubmission_with_a_first_manifest` (xfail) | control/test_cancellations.py: `second_cancellation_ends_a_resubmission_unless_it_was_sent_before_it` |  |
| `schedule_repeats_a_cancelled_retrain_with_a_shorter_window_only_if_files_differ` | control/test_cancellations.py: `schedule_does_not_repeat_a_cancelled_retrain_with_any_files` | 4 |
| `repeated_request_outranks_an_earlier_cancellation_under_any_id` | coordinator/test_idempotent_writes.py: `repeated_request_outranks_an_earlier_cancellation_before_and_after_its_listing` |  |
| `cancellation_and_resubmission_survive_the_change_of_id` | coordinator/test_write_conditions.py: `cancellation_and_resubmission_survive_the_completion_of_the_snapshot` | 1 |
| `override_of_an_alias_does_not_publish_a_later_retrain` | coordinator/test_idempotent_writes.py: `delayed_override_does_not_publish_a_later_attempt` |  |
| `revert_ends_a_requested_follow_up`<br>`request_for_corrected_files_outlasts_a_revert`<br>`request_for_a_corrected_window_outlasts_a_revert` (xfail)<br>`revert_ends_a_running_repetition_unless_that_is_a_correction`<br>`revert_ends_the_follow_up_and_its_repetition_starts_none` | control/test_watermark.py: `decision_ends_a_follow_up_or_a_correction_and_names_the_remedy` | 2 |
| `new_files_need_no_revision_after_a_revert` (xfail) | control/test_watermark.py: `new_files_of_a_published_name_need_a_newer_logical_time_or_allow_older` | 2 |
| `second_revert_ends_the_follow_up_of_the_model_in_service` | control/test_watermark.py: `chosen_partial_model_gets_a_follow_up_by_allow_older_until_the_next_revert` | 2 |
| `revert_keeps_the_allow_older_of_an_unpublished_snapshot`<br>`revert_keeps_the_allow_older_of_a_skipped_snapshot` (xfail) | control/test_watermark.py: `revert_ends_the_waiting_request_for_an_unpublished_snapshot_only_below_the_watermark` | 2 |
| `revert_keeps_the_order_of_a_due_retrain_that_was_also_requested`<br>`request_that_merges_into_a_due_retrain_does_not_undo_a_revert` (xfail) | control/test_watermark.py: `due_retrain_that_was_also_requested_outlasts_a_revert_only_above_the_watermark` |  |
| `repeated_revert_ends_a_runnable_repetition` (xfail) | control/test_watermark.py: `repeated_revert_withdraws_only_an_earlier_allow_older` |  |
| `backfilled_snapshot_is_retrained_after_a_revert`<br>`changed_window_replaces_a_revert_only_for_an_operator_who_knows_of_it`<br>`request_after_retention_or_a_late_snapshot_needs_allow_older`<br>`unreadable_snapshot_does_not_count_as_deleted`<br>`unfit_snapshot_that_outlasts_retention_does_not_make_that_a_correction`<br>`retention_that_keeps_an_older_healthy_snapshot_does_not_undo_a_revert`<br>`snapshot_that_replaces_an_unfit_one_does_not_undo_a_revert`<br>`late_older_snapshot_does_not_make_the_schedule_undo_a_revert`<br>`window_with_a_gap_needs_allow_older_whether_or_not_a_retrain_has_followed_the_revert` | control/test_watermark.py: `changed_window_undoes_a_revert_only_with_a_later_allow_older` | 2, D |
| `other_change_times_replace_a_revert_only_with_allow_older` | control/test_watermark.py: `changed_files_undo_a_revert_only_with_allow_older`<br>control/test_watermark.py: `rejected_snapshot_is_repeated_after_a_revert_only_above_the_watermark` | 2 |
| `repetition_after_a_restore_keeps_a_revert_unless_files_or_options_differ` | coordinator/test_repeated_requests.py: `repetition_after_a_restore_keeps_a_revert_even_if_files_or_options_differ` | 2, D |
| `repetition_without_a_record_keeps_the_retrain_that_followed_a_revert` | coordinator/test_repeated_requests.py: `repetition_after_a_restore_keeps_the_retrain_that_followed_a_revert` | 2 |
| `repetition_is_recognized_after_any_number_of_publications` | coordinator/test_repeated_requests.py: `repetition_is_refused_after_any_number_of_publications` | 2, A |
| `repetition_does_not_undo_the_revert_of_a_follow_up`<br>`repetition_finds_a_published_follow_up_whose_record_has_expired` | control/test_follow_ups.py: `published_follow_up_is_not_repeated` | A |
| `requested_follow_up_keeps_the_coverage`<br>`automatic_follow_up_replaces_the_outcome_of_its_own_repeated_request`<br>`requested_follow_up_of_a_corrected_window_may_have_less_coverage`<br>`corrected_files_need_only_the_minimum_coverage` | control/test_follow_ups.py: `only_a_requested_correction_may_lower_the_coverage` |  |
| `automatic_follow_up_does_not_publish_less_coverage`<br>`cancellation_of_a_follow_up_that_failed_under_a_new_id_ends_the_chain`<br>`follow_up_that_skips_a_snapshot_and_loses_coverage_is_repeated` (xfail) | coordinator/test_follow_up.py: `follow_up_that_loses_coverage_is_repeated`<br>control/test_follow_ups.py: `only_lower_coverage_permits_another_automatic_follow_up` | 1 |
| `follow_ups_have_the_deadline_of_the_last_repetition`<br>`follow_ups_share_the_deadline_of_their_request`<br>`follow_up_that_gets_a_new_id_keeps_the_deadline`<br>`follow_ups_have_the_deadline_of_a_repeated_request` (xfail) | control/test_follow_ups.py: `follow_ups_have_the_deadline_of_the_last_request` |  |
| `follow_up_does_not_undo_a_later_hour_or_a_cancellation` | control/test_follow_ups.py: `follow_up_does_not_undo_a_later_hour`<br>control/test_cancellations.py: `cancelled_follow_up_is_restarted_only_by_a_later_request` |  |
| `list_of_retrains_does_not_count_aliases` | coordinator/test_follow_up.py: `operator_repeats_a_partial_retrain_whose_files_are_unchanged` | 1 |
| `replaced_retrain_leads_to_the_published_one_that_it_repeats`<br>`reader_follows_a_retrain_that_returns_to_an_earlier_id` | obsolete | 1 |
| `repetition_of_a_retrain_of_format_version_3_under_another_id_keeps_a_revert`<br>`version_log_decides_whether_a_record_without_window_keys_is_repeated`<br>`long_settings_of_a_record_of_format_version_3_are_compared`<br>`incomparable_entry_of_format_version_3_refuses_a_request_unless_its_name_is_reused`<br>`record_of_an_earlier_release_is_not_retrained` | obsolete | 6 |
