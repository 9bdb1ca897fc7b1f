# An override is refused after a restore, or once its record has expired

**Found by** a model that wrote none of the code, testing recovery. With `hour-1` in service, a request for `hour-0` with `allow_older` was rejected. After a restore,
or after 100 further retrains had finished, its override was refused as older than `hour-1`. After those 100, so was the override of a rejected rewrite of `hour-1`,
because the model in service "was requested later", which is false. Both succeed with the original record, and a newer snapshot's succeeds without it.

**Cause.** `rebuild_record` takes the record from the version log, which has neither `allows_older` nor `request_revision`. A restore gives the model's last failure
a new revision, but not the permission.

**Workaround.** `detnewton model revert VERSION`, with the version that the refusal names. As after an override, the retrain became `published`, `status` no longer
reported it, and the gate accepted the next hour with the same click rate. Repeating the request with `allow_older`, which the refusal also suggests, only returns the rejected retrain.

**Not built.** Storing both fields changes the format of the version log, and the revisions from before a restore are not comparable with later ones.

**Test.** `test_last_request_can_be_overridden` in `tests/storage/test_rebuilt_overrides.py` has three expected failures, which also check the workaround, and three controls.

**Closed** by [the control state machine](../../decisions/control-state-machine.md). All six cases of that test pass.
