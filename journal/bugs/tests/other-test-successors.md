# The other tests that release 0.5.0 deleted

A model that wrote none of the changes listed the 285 test functions of f22f192 whose names no longer exist. Most are in the tables of
[the queue](control-test-successors.md), [the schedule](schedule-test-successors.md), [the importer](../../decisions/state-importer.md) and
[the gate's inputs](../../decisions/gate-inputs-in-entries.md). Whole files are covered by [registrations](../../decisions/shard-registrations.md#tests), [patterns](../../decisions/snapshot-patterns.md),
[category types](../../decisions/category-types.md#tests) and [documents](../../decisions/documents-under-the-head.md). These had no entry. Names omit `test_`.

| Deleted test | Successor | Rule, if the expectation changed |
|---|---|---|
| `changed_revision_or_file_is_a_correction` | `changed_revision_or_file_needs_allow_older` | The watermark |
| `replica_gives_no_revision_that_the_first_reconciliation_would_outdate` | `replica_gives_no_revision_that_the_first_term_would_outdate` | |
| `id_follows_each_files_name_size_and_time_also_under_a_manifest` | `digest_follows_each_files_name_size_and_time_also_under_a_manifest` | A retrain's id is stable |
| `digests_of_release_0_2_0_are_reproduced` | `digests_of_local_files_are_stable` | Admission knows no id of an earlier release |
| `copies_that_disagree_without_an_authority_are_invalid_for_this_retrain_only` | `different_copies_that_match_a_manifest_without_hashes_are_missing_in_this_retrain_only` | A copy matches the authority or is absent |
| `a_standby_with_other_content_invalidates_its_shard` | `a_standby_with_other_content_is_not_used` | The same |
| `late_holder_keeps_the_round_open_until_it_has_reported` | `file_without_a_hash_has_no_reader_until_a_late_holder_has_reported` | The same |
| `standby_with_only_the_marker_does_not_block_a_worker_without_the_shards_name` | `credential_with_a_designation_registers_under_any_name_unless_there_are_two` | Only the designated worker registers |
| `slow_listing_is_awaited_until_the_straggler_timeout_if_it_may_contradict_a_standby`, `slow_listing_that_can_contradict_nothing_is_awaited_only_briefly` | `slow_listing_of_a_file_that_the_manifest_omits_is_awaited`, `frozen_standby_is_not_awaited` | No timeout replaces a connected designated worker's listing |
| `growing_copy_is_planned_again_only_once_it_is_marked_or_constant` | `growing_copy_of_a_shard_with_an_exact_size_is_planned_as_it_ends`, `only_a_current_marked_and_hashed_listing_registers` | A registration needs the marker |
| `holder_whose_file_never_had_an_authority_keeps_no_round_open`, `standby_with_only_the_marker_does_not_contradict_the_primary` | `standby_never_defines_a_shard`, `standby_supplies_only_the_files_that_match` | Only the designated worker registers |
| `standby_replaces_a_primary_whose_new_disk_has_only_the_marker` (xfail) | `standby_replaces_a_primary_whose_new_disk_is_empty_unless_it_has_the_marker` | Now a limit: the operator deletes the marker |
| `manifest_omits_a_marker_with_content` (xfail) | `marker_with_content_is_no_shard_although_the_manifest_lists_it` | The leader ignores the entry |
| `newest_complete_snapshot_of_one_form_is_found`, `nested_marker_is_found_before_empty_directories_of_future_hours` (xfail), `nested_marker_is_found_unless_it_may_be_a_shard_of_a_first_snapshot` | `newest_complete_snapshot_of_the_only_series_is_found` | |
| `names_without_an_order_are_reported`, `marked_partition_that_may_be_a_shard_is_reported`, `outer_partition_that_may_be_a_shard_is_reported`, `outer_identifier_that_resembles_a_date_is_reported` | `ambiguous_root_needs_a_declared_pattern` | |
| `unit_of_time_may_have_a_suffix`, `key_with_a_unit_of_time_is_a_time_partition`, `substring_of_another_word_is_no_unit_of_time` | The previous two rows' successors | Pattern derivation has replaced the function that they called |
| `directory_that_may_be_named_by_a_value_with_a_leading_underscore_is_an_error` | `directory_with_a_leading_underscore_and_data_files_is_an_error` | |
| `missing_cells_do_not_remove_the_slope_of_a_time` (xfail) | `added_constants_do_not_change_the_predictions` | The slope's tolerance is 0.06 instead of 0.05, under four penalties. The margins must also agree to 1e-4 |
| `float32_in_another_file_does_not_merge_identifiers`, `widened_float32_beside_its_float64_is_one_category`, `float64_values_with_one_float32_text_are_distinct`, `shortest_text_of_a_narrow_float_matches_its_category`, `export_agrees_on_a_widened_float32_whose_texts_are_two_categories`, `export_agrees_on_a_float32_whose_shortest_text_is_an_identifier` | `inexact_float_is_refused_in_training_and_in_scoring` | An inexact float is no category. The exports do not refuse one |
| `exact_values_are_distinct_categories`, `equal_values_in_several_files_are_one_category` | `cells_with_one_identity_set_one_feature`, `encoding_does_not_depend_on_the_file_formats` | A column has one type |
| `decimal_element_is_correctly_rounded`, `new_model_does_not_match_a_decimal_to_an_adjacent_float` | `element_of_a_decimal_vector_is_no_category` | It is refused |
| `stored_model_matches_the_decimals_of_its_miscast_categories` | `stored_model_has_the_margins_of_its_release` | |
| `exports_refuse_every_spelling_of_a_rounded_identifier` | `text_of_a_rounded_identifier_is_refused` | |
| `export_matches_text_with_a_spelling_that_it_does_not_list` (xfail), `export_recognizes_the_unlisted_spellings_of_long_categories` | `other_spelling_is_never_scored_as_another_category`, `export_removes_the_padding_of_long_categories` | Now a limit: an undocumented spelling may score NaN |
| `baseline_does_not_need_the_reference`, `lost_baseline_differs_from_none` | `checkpoint_does_not_need_the_reference`, `lost_checkpoint_differs_from_none` | |
| `running_replica_rewrites_its_corrupt_metadata` | `running_replica_rewrites_its_corrupt_state`, `damaged_root_and_documents_are_repaired` | |
| `replica_without_a_quorum_is_a_source_only_once_all_are_stopped` | `replica_without_a_quorum_is_a_source_only_with_the_other_disks_or_on_request` | A backup needs proof that it is current |
| `backup_of_a_replica_without_a_replica_list_has_a_notice` | `replica_without_a_replica_list_is_a_source_only_if_it_is_the_only_one` | The same |
| `a_worthless_offset_without_a_stored_constant_may_be_dropped_in_a_less_predictable_hour` (xfail) | `a_worthless_offset_with_a_large_mean_may_be_dropped_in_a_less_predictable_hour` | |
| `row_count_stands_in_for_the_volume_after_a_revert_to_an_expired_version` | `row_count_stands_in_for_the_volume_of_a_model_without_a_baseline` | A baseline does not expire |
| `a_small_hour_with_a_clickless_segment_is_published` | `a_small_hour_with_a_clickless_segment_passes_the_loss_check` | The check of segments rejects it |

Three cases had no successor, and are restored: `many_categories_are_matched_without_log_output`, `score_of_a_decimal_vector_is_independent_of_other_rows`
for numeric elements, and the two cancellations of `every_cancellation_is_recovered`, in `test_forced_recovery.py`.

No test has a forced recovery of a failed and then cancelled retrain, or of a rejection whose snapshot was deleted. Both bugs were in the merging of two states, which no longer exists.
