# A resubmission without the weight kept the sampled hours of its window

Found by a model that wrote none of the code, testing [the fix for omitted weights](window-omits-sampling-weight.md).

**Symptom.** The older hours had had no retrain of their own. The newest one was published with `--weight` and then without it, on the same window, with a calibration of 1.82.

**Cause.** The newest snapshot's record was the only evidence, and the request replaced it.

**Fix.** That record counts until it is replaced. It then passes to the skipped snapshots that have none.

**Test.** `test_resubmission_without_the_weight_skips_the_unrecorded_snapshots_in_later_windows_too` in `tests/control/test_sampling_rates.py`.

**Cost.** None beyond that of the first fix.
