# The gate blamed a correct offset for the drift of the features (partly open)

A model that wrote none of the code found it, testing the latest changes to the release gate. The offset's standard deviation rose from 0.3
to 0.8 while all campaigns were replaced. Every later hour was rejected, though each was 10% better.

**Cause.** The loss that the check charged to the offset included the candidate's whole gain over the model in service.

**Fix.** The offset is blamed only if its [fitted coefficient](gate-publishes-rescaled-offset-of-upstream-model.md) has moved against its deviation,
which drift does not cause. A fall of the deviation by over 5-fold is exempt from that condition: labels cannot show what a
nearly constant offset has lost.

**Test.** `test_a_correct_offset_is_not_blamed_for_the_drift_of_a_feature` in `tests/validation/test_offsets.py`.

**Cost.** That of the coefficient.

**No fix is possible for an offset that becomes constant.** In the test's last hour, the clicks follow `-2.5 - position + 0.9 campaign`, and the
stored offset is -2.5. If that offset is correct, `campaign` has drifted, and the candidate is better. The files are the same if the true
offset is `-2.5 + 0.9 campaign`, which has the usual mean and deviation, and was lost. The candidate then counts `campaign` twice once the
offset returns. The gate rejects both, since an override ends a rejection, and the test of that case is expected to fail.
