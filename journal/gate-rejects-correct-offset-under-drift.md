# The gate blamed a correct offset for the drift of the features (partly open)

A model that wrote none of the code found it, testing the latest changes to the release gate. The offset's standard deviation rose from 0.3
to 0.8 while all campaigns were replaced. Every later hour was rejected, though each was 10% better.

**Cause.** The loss that the check charged to the offset included the candidate's whole gain over the model in service.

**Fix.** The offset is charged at most the candidate's own calibration error. The candidate follows any drift of the features, but cannot
fit the offset's coefficient. A fall of the deviation by over 5-fold is exempt from that bound: without the offset's signal, a
candidate is calibrated too.

**Test.** `test_a_correct_offset_is_not_blamed_for_the_drift_of_a_feature` in `tests/verdicts/test_offsets.py`.

**Cost.** A rescaling about the mean passes if the features can compensate for it, as they can for most falls of up to 5-fold.

**Still open.** A correct offset that becomes constant while the features drift has the rows of one that was lost, and needs an
override. The test of that case is expected to fail.
