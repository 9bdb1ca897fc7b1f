# After an upgrade, removing a model let a repeated request undo a revert

**Found by** a model that wrote none of the code, testing requests.

**Symptom.** Release 0.3.0 published an hour without a manifest while a second model with another label was configured. After the upgrade, a revert and the
removal of that model from the configuration, repeating the request published the hour again.

**Cause.** That release's [id covers the other model's label](repeated-request-undoes-revert-after-new-model.md). `adopt_issued_id` assumes that models are only
added, so it does not try an id with the removed label.

**Fix.** The id is also computed with the recorded `reserved_columns`. If it matches, a due retrain counts as a repetition.
The record does not say whether the request or the other model reserved the column. A request that differs only by reserving fewer columns
therefore needs `allow_older`, as it does [with a manifest](rewritten-manifest-lets-repetition-undo-revert.md).

**Failed attempt.** The first fix compared modification times instead of ids. A further review found that it refused a correction that deleted a file, and that a schedule still undid the revert.

**Open.** If the record is gone, after expiry or a restore, or its settings exceed 4,096 bytes, the removed label is unknown, and the repetition looks like any change of a setting.
A third review found two more cases, whose fix is not built. A due retrain whose window has lost a snapshot cannot compute the id, and compares settings that include the
implied columns, so adding a model has the same effect. An `--allow-older` rerun after a model was added overwrites the recorded columns.
The refusal also calls the model replaced if a revert has returned to it.

**Test.** `tests/nodes/coordinator/test_legacy_reserved_columns.py`, with an expected failure for the open case.

**Cost.** A real correction of such a retrain that only removes a name from `reserved_columns` needs `--allow-older`.

**Closed** by the [state importer](../../decisions/state-importer.md): a watermark refuses the repetition, whatever its id. The tests are now in `tests/upgrade/test_reserved_columns.py`.
