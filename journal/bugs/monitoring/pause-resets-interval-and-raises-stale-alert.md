# A pause made a daily model stale after 70 minutes

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** After `{"enabled": false}`, `model_max_age_seconds` fell from 87,000 to 4,200.

**Cause.** The body replaces the whole schedule, so the omitted interval became the default.

**Fix.** If a disabled schedule has the default interval, the age limit keeps the interval from before the pause.

**Test.** The last of `tests/nodes/coordinator/test_reported_state.py`.

**Cost.** One stored field with a default. A backup lacks it, so after a restore a paused model has the configured interval.
