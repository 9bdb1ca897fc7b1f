# The gate's inputs are stored in each version's entry

**Problem.** The baseline was only in the published checkpoint, and the comparison also needed the reference Hessian. Both expire, but a
revert to their version stays possible. The gate then reconstructed a baseline from a later model's, or rejected every hour.
`faults-5` failed for that reason, with 12 rejected healthy hours in 63 retrains.

**Options.**

| Option | Result |
|---|---|
| Undo later changes: item versions, retirements, widenings | The old design. It failed after a label change, two changes of units, 720 snapshots, or an earlier release's override. |
| Retain every converged checkpoint and Hessian | Not built. Retention, backups and repair would need a second class of blobs. |
| A field of `Outcome` | Not built. Outcomes are served by the API and copied into records. |
| A compressed field of the entry, which a republish copies | Chosen. It has the replication, checksums and lifetime of the model. |

**Size.** With 400 features and 4 sites, the baseline takes 10.4 KB after one hour, and 31 KB with a synthetic full history of 124
snapshots. Base64 adds a third. That model's JSON, which every round stores, takes 15.5 KB. Segments and column profiles came later,
and are not in these numbers.

**Earlier releases.** `legacy/gate_baseline.py` converts the version's own checkpoint, or its renewal's. Without one, the snapshot is
compared with the click rate and the information that the model in service predicts for its rows. An empty baseline would not do: a first
window of one hour is its own median, so lost clicks would pass. One case fails closed: a column has left the files and its mean is
unknown, which gives the same rows as lost clicks. Sites, units and offsets of such a version are unknown, and are learned again.

The older hours of a window of release 0.2.0 are no longer exempt from the click rate check.

**Result.** `python -m acceptance --scenarios faults-5 --seeds 1`: 208 faults, 55 retrains, no violation, in one run.

**Successors of deleted tests.**

| Deleted | Successor |
|---|---|
| `test_a_revert_undoes_an_override_of_an_earlier_release`, `test_names_order_only_the_traffic_without_a_version`, `test_a_snapshot_that_is_judged_again_keeps_its_retirements_and_only_a_passed_version` | `test_republished_version_never_has_another_versions_baseline` |
| `test_an_unreadable_baseline_rejects_until_an_override` | `test_the_model_in_service_judges_an_hour_if_no_accepted_snapshot_is_known` |
| `test_a_revert_to_a_later_version_does_not_use_the_volume_of_the_earlier_one` | `test_revert_to_a_later_expired_version_does_not_use_the_volume_of_the_earlier_one` |
| `test_the_baseline_is_lost_if_two_changes_of_units_are_reverted` | `test_a_revert_undoes_two_changes_of_units` |
| `test_the_hours_of_the_last_window_stay_unless_they_were_rewritten` | `test_the_hours_of_the_last_window_are_judged_again` |
| `test_the_verdicts_of_100_models_stay_small_and_each_keeps_its_newest` | `test_each_of_100_models_stores_only_its_newest_verdicts`. The limit is now for each model, so the total size is not asserted. |
