# After a revert to an expired version, names without an order got healthy hours rejected

A model that wrote none of the code found it, testing reverts. If the first snapshot was named `bootstrap`, or each one `latest`, the
whole baseline was withdrawn, and every hour was rejected until an override.

**Cause.** Such a revert [keeps another model's checkpoint](revert-to-expired-version-keeps-withdrawn-baseline.md), and the names of its
snapshots decided which of them the model in service had accepted.

**Fix.** Each accepted snapshot stores the log's next version at the start of the retrain that accepted it. The revert withdraws those whose version exceeds that of the
round that computed the model in service. A snapshot that passes again keeps its version. The other model's optimism and volume are never used, even if no
snapshot is withdrawn, as in a revert to a later version.

Names still order the snapshots of older checkpoints. Those after the first occurrence of the served snapshot are withdrawn. If it does not occur, those from the first newer name on are.

**Rejected.** A retrain's id does not order it, and the served model's own snapshot has usually left the baseline by the time that its record expires.

**Tests.** `test_revert_to_an_expired_version_does_not_depend_on_the_order_of_names` in `tests/storage/test_gate_commands.py`, and `tests/validation/test_expired_reverts.py`.
Both files also test a revert to a later version: without the fix, a model of 2,000 rows replaces one of 50,000.

**Cost.** A checkpoint gains a version for itself and for each accepted snapshot. The fields have defaults.
