# `status` had no problem while the published id model could not be served

**Found by** a model that wrote none of the code, flipping a bit in the only copy of the published coefficient file.

**Cause.** Only the request for the file learned of the loss.

**Fix.** `status` verifies or repairs the file of each model in service, and lists a critical problem if no reachable replica has it.

**Test.** `test_lost_coefficient_file_in_service_is_reported_until_it_returns` in `tests/nodes/coordinator/test_retrain_alerts.py`.

**Cost.** One checksum for each new file, which downloads share, and one for each `status` while it is lost (not measured). `status` waits at most 0.5 s for it, and reports a slower result at the next call.
