# Rounding lowered the limit for a constant offset

A model that wrote none of the code found it, testing the latest changes to the release gate. A correct hourly correction for sampling rose
2.5-fold, under the limit of 3. Three of six models were rejected, though each was 13% better.

**Cause.** The limit is 2-fold if the deviation has changed too, and the ratio of two rounding errors counted as such a change.

**Fix.** The lower limit applies only if both deviations exceed 0.05. No factor turns a constant offset into a varying one.

**Test.** `test_a_constant_offset_has_the_limit_of_an_offset_that_is_not_rescaled` in `tests/validation/test_offsets.py`.

**Cost.** None.
