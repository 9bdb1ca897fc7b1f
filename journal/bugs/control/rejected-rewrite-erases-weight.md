# A rejected rewrite erased the weight with which its hour had been published

Found by a model that wrote none of the code, testing [the fix for rejected offsets](first-rejected-offset-discards-window.md).

**Symptom.** The next hour, without the weight, was published with a calibration of 1.67.

**Cause.** The rejected attempt marked the record as a possible mistake, although its columns were unchanged.

**Fix.** Columns that were accepted before stay accepted.

**Test.** `test_rejected_rewrite_keeps_the_published_weight` in `tests/control/test_sampling_rates.py`.

**Cost.** None.
