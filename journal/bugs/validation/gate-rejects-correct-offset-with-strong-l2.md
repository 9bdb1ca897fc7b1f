# With a strong `l2`, the gate rejects a correct offset that widens (open)

**Found by** a model that wrote none of the code, fuzzing the gate with healthy hours. With `l2 = 0.2`, an offset widened 1.7-fold as the features' effect, which
had a quadratic term, grew 2.5-fold. The candidate was 21% better, but the gate rejected it. `detnewton model override` publishes the model.

**Cause.** `_estimate_coefficient` in `validation/offsets.py` gives 0.28 for the test's last hour, and 0.79 for the earlier ones, although the true coefficient is 1.
The signal that the model lacks probably lowers it. The test's `calibration_loss`, 3.2%, also exceeds its limit of 3%, [as in a window](gate-rejects-correct-offset-in-window.md).

**It is partly a regression.** 85a44dc publishes the fuzzed hour, the only one of 99 with another verdict there, but rejects the test's rows too. [The two reverted attempts for a window](gate-rejects-correct-offset-in-window.md) did not fix the test.

**Test.** `test_a_correct_offset_may_widen_with_a_strong_l2` in `tests/validation/test_drifting_offsets.py` is an expected failure, and passes if the deviation is unchanged.
