# A rescaled offset is published if the features explain most of it (open)

A model that wrote none of the code found it, testing the latest changes to the release gate.
The features explained 95% of the offset's variance. With `window = 1`, an hour with a tripled spread was published 54% worse.
With `window = 3` it was rejected.

**Cause.** A changed deviation counts only if the candidate is miscalibrated. Here its coefficients cancel the factor.

**Attempts.** An earlier version lacked that condition and rejected this hour, but it also
[blamed a correct offset for the drift of a feature](gate-rejects-correct-offset-under-drift.md), and then rejected every later hour.
Separating the two needs the offset's covariance with the features, which workers do not report. That was not tried.

**Test.** `test_a_rescaled_offset_that_the_features_explain_is_rejected` in `tests/verdicts/test_offsets.py` is expected to fail.
