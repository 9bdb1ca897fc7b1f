# A revert cleared the stale-model alert

**Found by.** A model that wrote none of the code, testing the operator's tools.

**Symptom.** After a revert to an older model, `status` called it stale, but the metrics gave an age of under 2 s.

**Cause.** Both `published_timestamp_seconds` gauges had the time of the copy.

**Fix.** They have the time of training, as the status does.

**Test.** `test_revert_keeps_the_age_in_the_metrics_and_in_the_client`.

**Cost.** None.
