# Another model's label changed a retrain's id

A model that wrote none of the code found it, testing requests. After a model with a new label was added, repeating last
hour's command started a new retrain, which replaced a revert.

**Cause.** The other models' labels were added to `reserved_columns`, which the id hashes.

**Fix.** The spec lists those names in `implied_columns`, and the id leaves them out. Release 0.3.0 hashed the names that
were implied at the time, a subset of today's. A submission therefore looks for an existing retrain under those ids first:
the subsets in the stored records, and the 64 largest ones for records that have expired.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_another_models_label_changes_no_id`, and
`tests/upgrade/test_releases.py::test_retrain_ids_and_paused_schedule_continue`.

**Cost.** With several labels, a submission computes up to 64 more hashes and index lookups (not measured). A snapshot that
was trained before its column became a label needs other settings, such as `--exclude`, to be trained again.
