# The schedule's tests after the control state machine

The tests of release 0.4.0 drove `RetrainQueue` and `NameCycle`, which no longer exist. Each was ported with its expectation,
unless one of these rules changes it:

| Rule | Statement |
|---|---|
| Id | A retrain's id is stable, and corrections and follow-ups are attempts under it |
| Watermark | After a decision, only a snapshot above the watermark or a later `allow_older` request publishes |
| Due time | A recurring name has the time of its due time's period, and waits while it has the files of its previous time |
| Recorded time | A request for such a name has the recorded time, or needs `--logical-time` |
| No order | A name that nothing orders needs `allow_older` |
| One pattern | Discovery follows one pattern, and infers no rename |
| Rates | Sampling rates are recorded by snapshot |

## Defects that the port found

| Defect | Fix |
|---|---|
| `hour-%H` every 10 minutes made six retrains, five of which waited for new files | The logical time is the start of the name's period, also if it is declared |
| Under that schedule, an unrecorded `hour-12` was a counter, so yesterday's `hour-23` could follow it | A schedule's wrapping pattern has precedence over a derived one |
| Counters after a deleted schedule were refused at each name that it had recorded | A recorded time of another scale yields to the scale in service |
| One `hour-3-fixed --allow-older` refused every later hour, and moved discovery to its own pattern | A snapshot that is newer than all of its scale that were in service needs no permission. Discovery keeps the pattern of its last retrain |
| `%m-%d-%Y` made a recorded day-first name the newest | It needs `allow_older` |
| A waiting retrain of another pattern, lag or clock was never superseded | The next firing ends it |
| The command in `status` lacked `--logical-time` | It has each time that the name does not state |
| A withdrawn or rejected higher name hid new snapshots silently | `status` names both, and the remedy |
| A repetition did not restate its rate, and a recurring name kept that of its previous cycle | Both update the record |
| A recurring name without a stated rate had no neighbours | The window's logical times give them |
| The unset rate of `default` shortened a named model's window | It does not count between two own statements of one rate |
| `train --window` took `model_w0/hour-1` for a week | A label whose last word is one letter names no unit |

Two options were rejected. Discovery could train the newest unsubmitted snapshot below a rejected one, but it would then walk back
through the root after a cancellation. The schedule could keep `allow_older` for recurring names, but that was the cause of
[ahead-hour-is-replaced](../control/ahead-hour-is-replaced.md). The cost is that a longer lag pauses the schedule by the difference, and that a
publication under a clock that was ahead needs a rollback and `model reset-watermark`.

## Successors

A test that is not listed has kept its name. Those of `test_wrapping_names.py` and `test_repeated_due_times.py`, and the in-memory ones of
`test_sampling_rates.py` and `test_schedule.py`, are now in `tests/control`. The prefix `test_` is omitted.

| Deleted test | Successor | Rule |
|---|---|---|
| `alias_outlasts_its_record` | `waiting_retrain_keeps_its_id_once_its_snapshot_is_complete` | Id |
| `schedule_follows_renamed_snapshots` | `schedule_follows_a_renamed_counter_after_allow_older_and_a_pattern_for_one_due_time` | One pattern |
| `schedule_names_the_snapshot_that_it_ignores_after_a_rename` | `schedule_follows_one_pattern` | One pattern |
| `pattern_for_one_due_time_changes_the_form` | `schedule_follows_a_renamed_counter_after_allow_older_and_a_pattern_for_one_due_time`, `pattern_of_another_counter_needs_allow_older` | No order |
| `schedule_names_a_nested_marker_until_a_pattern_has_set_the_depth` | `schedule_discovers_nested_dates` | One pattern |
| `first_snapshot_with_a_marked_shard_is_no_problem` | `first_snapshot_with_a_marked_shard_waits_for_its_own_marker` | One pattern: `status` asks for it meanwhile |
| `next_due_time_does_not_replace_the_promoted_model_of_a_later_hour` | `promotion_supersedes_only_the_scheduled_retrain_of_an_earlier_hour` |  |
| `next_due_time_does_not_supersede_the_request_for_a_later_hour` | `due_hour_supersedes_only_the_waiting_requests_for_earlier_hours`, `schedule_keeps_a_requested_later_hour` |  |
| `outage_of_the_root_does_not_repeat_the_cancelled_retrain_of_a_constant_name` | `cancelled_retrain_of_a_constant_name_is_repeated_only_for_other_files` | Due time |
| `request_for_an_earlier_hour_keeps_the_waiting_scheduled_retrain` | `only_a_request_for_a_later_hour_supersedes_the_waiting_scheduled_retrain` |  |
| `request_for_a_later_hour_supersedes_the_waiting_scheduled_retrain` | `only_a_request_for_a_later_hour_supersedes_the_waiting_scheduled_retrain` |  |
| `names_of_other_forms_are_ordered_by_the_pattern_or_else_by_their_requests` | `names_are_ordered_by_their_times_or_else_by_their_requests` |  |
| `scheduled_retrain_supersedes_only_the_waiting_requests_for_earlier_hours` | `due_hour_supersedes_only_the_waiting_requests_for_earlier_hours` |  |
| `schedule_records_the_cycle_of_its_names` | `due_snapshot_has_the_start_of_its_period` | Due time |
| `schedule_with_a_constant_name_continues_after_a_cancellation` | `cancelled_retrain_of_a_constant_name_is_repeated_only_for_other_files` |  |
| `request_from_before_a_wraparound_is_older_than_the_model_in_service` | `request_without_a_time_has_the_recorded_one` | Recorded time |
| `request_for_a_later_hour_replaces_the_scheduled_model` | `request_for_an_unrecorded_name_needs_a_logical_time` | Recorded time |
| `request_for_an_ambiguous_hour_of_the_previous_cycle_is_refused` | `request_without_a_time_has_the_recorded_one` | Recorded time |
| `request_for_a_name_that_has_recurred_replaces_the_scheduled_model` | `request_for_an_unrecorded_name_needs_a_logical_time` | Recorded time |
| `request_may_wait_for_a_future_hour` | `request_for_an_unrecorded_name_needs_a_logical_time` | Recorded time |
| `schedule_continues_after_a_publication_by_a_leader_whose_clock_was_ahead` | `publication_by_a_leader_whose_clock_was_ahead_needs_a_rollback_and_a_reset`, `waiting_retrain_of_a_leader_whose_clock_was_ahead_never_publishes` | Due time |
| `override_of_an_hour_from_before_a_wraparound_is_refused` | `override_keeps_the_outcome_of_the_hour_after_a_wraparound` |  |
| `schedule_publishes_the_due_hour_after_its_lag_is_corrected` | `schedule_with_a_longer_lag_continues_above_the_time_in_service` | Due time |
| `request_after_a_wraparound_is_newer_only_if_its_files_are` | `request_for_an_unrecorded_name_needs_a_logical_time` | Recorded time |
| `override_keeps_the_failure_of_the_hour_after_a_wraparound` | `override_keeps_the_outcome_of_the_hour_after_a_wraparound` |  |
| `restore_keeps_the_cycle` | `restore_keeps_the_recorded_times` |  |
| `corrected_hour_with_a_lower_number_never_replaces_the_scheduled_model` | `corrected_earlier_hour_never_replaces_the_scheduled_model` |  |
| `counters_after_a_wrapping_schedule_are_ordered_by_their_numbers` | `counters_after_a_deleted_wrapping_schedule_need_allow_older_once` | No order |
| `counter_that_skips_12_names_after_a_wrapping_schedule_is_accepted` | `counters_after_a_deleted_wrapping_schedule_need_allow_older_once` | No order |
| `schedule_skips_a_replaced_hour_that_had_other_settings` | `withdrawn_name_is_not_discovered_again` |  |
| `reverted_name_is_not_discovered_again` | `withdrawn_name_is_not_discovered_again` | Watermark: a new marker is not reported |
| `snapshot_below_a_reverted_name_is_reported_until_that_is_deleted` | `snapshot_below_a_reverted_name_is_reported_until_the_reset` | Watermark |
| `reused_name_is_submitted_or_after_a_revert_reported` | `reused_name_is_submitted_after_a_reset` | Watermark |
| `discovery_after_a_revert` | `withdrawn_name_is_not_discovered_again`, `snapshot_below_a_reverted_name_is_reported_until_the_reset`, `reused_name_is_submitted_after_a_reset` | Watermark |
| `snapshot_at_or_below_the_last_submitted_name_is_reported` | `snapshot_below_a_rejected_name_is_reported_until_that_is_deleted`, `withdrawn_name_is_not_discovered_again` | Watermark |
| `rates_of_an_earlier_release_are_taken_from_its_records` | `window_skips_another_sampling_rate_and_a_rejected_snapshot` | Rates: the importer converts them |
| `stated_rates_are_bounded_for_each_model_and_in_all` | `records_are_bounded_for_each_model` | Rates: no limit across models |
| `resubmission_makes_a_new_retrain_only_after_an_older_snapshot_was_rewritten` | `resubmitted_retrain_changes_its_files_only_after_an_older_snapshot_was_rewritten` | Id |
| `active_retrain_is_announced_once_before_it_is_saved` | `attempt_starts_once_and_before_it_is_saved` |  |
| `copy_with_the_last_failure_is_newer_although_no_version_follows_it` | `restore_keeps_the_last_failure_although_no_version_follows_it` |  |
| `list_has_a_retrain_that_changes_its_id_between_two_reads` | `list_has_one_entry_for_a_retrain_whose_files_have_changed` | Id |

Three tests kept their names and changed a case. `another_model_does_not_admit_a_snapshot_inside_a_run_of_another_own_rate` states the own rate
of the middle snapshot, since no record is compressed any more. `rate_of_a_reverted_snapshot_outlasts_a_restore` leaves backups of 0.3.0 to
`tests/upgrade`. `healthy_schedule_beside_another_series_has_no_problem` declares its pattern if the root starts with two series.

A standby with other files [no longer fails a retrain](../../decisions/shard-registrations.md). So `snapshot_enters_the_next_window_after_its_conflicting_copies_are_repaired`
became `failed_snapshot_enters_the_next_window_after_a_repair_on_its_workers_disk`, whose failure the root does not show either.
