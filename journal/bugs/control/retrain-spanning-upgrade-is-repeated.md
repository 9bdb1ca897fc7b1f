# A retrain that spans the upgrade can be repeated after its revert

**Found by** a model that wrote none of the code, testing upgrades.

**Symptom.** Release 0.3.0 accepted a retrain beside a model with another label. It was published after the upgrade, and reverted. Once its snapshot had
a first manifest, its window had lost a snapshot or the other model had been removed, a repeated request or a schedule published it again.

**Cause.** The stored input has the other label in `reserved_columns`, but no `implied_columns`. Its request id covers that label, and a new request's does not.
An entry with a request id is not compared as an earlier release's.

**Fix.** Not built. The comparison could try the request id with each subset of the implied columns, as `adopt_issued_id` does for the retrain's id.

**Test.** `test_retrain_that_spans_the_upgrade_is_not_repeated` in `tests/nodes/coordinator/test_legacy_reserved_columns.py` has the expected failure.

**Closed** by the [state importer](../../decisions/state-importer.md): a watermark refuses the repetition, whatever its id. The tests are now in `tests/upgrade/test_reserved_columns.py`.
