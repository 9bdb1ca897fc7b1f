# An offset that gained a feature's term was published (partly open)

A model that wrote none of the code found it, testing the latest changes to the release gate. For one hour, 2.3 times a feature was added to the
offset. The candidate cancelled that term and was published. It was 96% worse on the next healthy rows.

**Cause.** The offset's fitted coefficient had [replaced the candidate's calibration](gate-publishes-rescaled-offset-of-upstream-model.md) as the evidence
that the clicks do not follow an offset. The candidate's margins absorb the added term, so the coefficient does not fall.

**Fix.** Either is evidence again. That rejects the hour if the offset's true coefficient is far from 1, such as 2.

**Open.** If the coefficient is near 1, the candidate is calibrated and is published, 77% worse in the same case. An upstream model that has taken over a
feature's effect for good gives similar rows.

**Test.** `test_an_offset_that_gains_the_term_of_a_feature_is_rejected` in `tests/validation/test_offsets.py`, with an expected failure for the open case.

**Cost.** Of 1,000 generated healthy hours with a large change of the offset's spread, the check rejects 63. It rejected 62 with the coefficient alone,
and 60 with the calibration alone, which needed two accepted levels.
