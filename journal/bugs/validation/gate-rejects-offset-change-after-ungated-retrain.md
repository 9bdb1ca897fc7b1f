# After a retrain without the gate, every change of the offset was rejected

A model found it while checking the README's known issues against the tests. An equally good model that made the offset a feature
"cannot be compared" with one that was trained with `gate = false`. Release 0.3.0 published it.

**Cause.** An offset's worth is measured when its model is trained, and a retrain without the gate scored no rows.

**Fix.** A cluster's retrain with an offset scores its rows even without the gate. It still rejects nothing, and has no report. `train` is unchanged.

**Test.** `test_an_offset_may_become_a_feature_but_not_be_dropped_after_a_retrain_without_the_gate` in `tests/validation/test_substitute.py`.

**Failed attempt.** Deriving this from the settings alone changed the requests of such retrains of earlier releases, which then failed the audit.
The checkpoint now has a field for it, which `tests/validation/test_legacy_baseline.py` tests.

**Cost.** The rounds of such a retrain do the scoring of one with the gate. The time was not measured. Its offset and its information
[stay out of the accepted ranges](ungated-hour-disables-later-checks.md). A model that an earlier release trained without the gate still
[needs an override](gate-rejects-offset-change-after-upgrade.md).
