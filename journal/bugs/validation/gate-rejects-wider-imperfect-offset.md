# A real widening of an imperfect offset was rejected (partly open)

A model that wrote none of the code found it, testing the latest changes to the release gate. The clicks followed the offset with a coefficient of 0.55,
before and after its deviation tripled. Each later hour was rejected, although it was 12% better.

**Cause.** While the candidate and the model in service agree, the [fitted coefficient](gate-publishes-rescaled-offset-of-upstream-model.md) is biased toward 1.
It was measured as 1.0 and 0.91 before the widening, and as 0.53 after it, which looked like a factor on the offset.

**Fix.** The model in service is the best fit beside the old offset. So if the offset has only been multiplied by k, its coefficient beside that model alone is 1/k,
whatever its true coefficient is. A widening is real if that coefficient, less 3 standard errors, exceeds the geometric mean of 1/k and 1. The workers' sums already contain this regression.

**Test.** `test_a_real_widening_of_an_imperfect_offset_is_distinguished_from_a_factor` in `tests/validation/test_offsets.py`.

**Failed attempts.** Seven looser limits on the fitted coefficient were replayed on two sets of 2,400 generated hours. Each published more hours that are over 5% worse.
Later, on [other generated hours](moderately-wrong-offset-passes.md), a limit of k^-0.75 instead of the geometric mean excused only 3 of 230 blamed healthy hours, and was not adopted.

**Cost.** On 2,400 other generated hours, the fix changed neither the number of published faulty hours nor that of rejected healthy ones. Their faults came without drift.
A factor can pass if the features drift toward the offset in the same hour.

**Still open.** The widening is still rejected, until one override, if the true coefficient is 0.3, or if it is 0.55 and the features explain only half of the offset.
`test_an_offset_with_a_small_true_coefficient_may_grow` in `tests/validation/test_known_issues.py` is expected to fail.
