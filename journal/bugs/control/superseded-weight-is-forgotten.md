# The weight of a superseded request did not keep its sampled hour out of a window

Found by a model that wrote none of the code, testing [the fix for rejected offsets](first-rejected-offset-discards-window.md).

**Symptom.** The next hour, without the weight, was published with a calibration of 1.82.

**Cause.** Every unpublished statement counted as a possible mistake.

**Fix.** Only that of a rejected, failed or [cancelled](cancelled-column-discards-window.md) attempt does, or one whose [column is absent](absent-superseded-column-discards-window.md).

**Test.** `test_superseded_request_with_a_weight_skips_its_snapshot` in `tests/control/test_sampling_rates.py`.

**Cost.** None.
