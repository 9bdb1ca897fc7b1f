# After an upgrade, every change of the offset was rejected

A model that wrote none of the code found it, testing the latest changes to the release gate. An equally good model that moved or renamed
the offset "cannot be compared" in the first retrain after an upgrade. So did one whose offset had a mean of -12.

**Cause.** The [substitute](gate-substitute.md) needs a constant for the offset, and its cost. Earlier releases store neither, and nor
does this one if the margins without offsets are beyond their histogram.

**Fix.** The offset's mean stands in for the constant. Its cost is the information that the substitute lacks, compared with the last
accepted snapshot.

**Test.** `test_an_offset_without_a_stored_constant_may_become_a_feature_but_not_be_dropped` in `tests/validation/test_substitute.py`.

**Cost.** Without the checkpoint of the model in service, or if an earlier release trained it with `gate = false`, the change still needs an override.

**Still open.** That estimate counts drift as the offset's worth, so it can reject such a change in a less predictable hour.
[Ignoring drift](gate-publishes-dropped-offset-after-upgrade.md) published a worse model. Only loading the dropped column would measure its worth, which was not tried.
The expected failures of both cases are in `tests/validation/test_known_issues.py`.

Closed by [scoring the model in service exactly](../../decisions/gate-exact-comparison.md).
