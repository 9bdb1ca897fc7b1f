# In a window, the gate rejects a correct offset that changes as the features drift (open)

**Found by** a model that wrote none of the code, testing the gate. With `window = 4`, an offset's deviation fell 2.5-fold as the features' coefficients doubled.
The clicks followed it with a slope of 1, and the candidate was 7.7% better, but the gate rejected it with "the clicks do not follow it". It also rejected a
2-fold widening with weaker features. `detnewton model override` publishes the model.

**Cause.** `OffsetFit.find_change` in `validation/offsets.py` takes a high `calibration_loss` as evidence that the clicks do not follow the
offset. A window's candidate also fits the older hours, so it is miscalibrated on an hour that has drifted: by 4.1% in the test, against a limit of 3%.

**85a44dc has the bug too.** adcb41e, which lacks that condition, publishes the hour.

**Failed attempts.** Each was replayed on [generated hours](moderately-wrong-offset-passes.md), and on 226 faulty ones whose offset gains or loses a feature's term.

| The calibration is no evidence | Blamed, of 800 healthy hours | Published, of 573 faulty ones | Of the 226 |
|---|---|---|---|
| The present rule | 230 | 158 | 160 |
| Ever | 83 | 171 | 172 |
| If the labels allow the coefficient 1 | 181 | 160 | 161 |
| The same, only for a narrowing | 185 | 158 | 161 |
| Nor is the coefficient, for a widening that the model in service confirms | 173 | 158 | 160 |

The fourth row fixes the test, but publishes a model that is 10% worse, and several that are 1% to 5% worse. The last one fails `test_an_offset_that_gains_the_term_of_a_feature_is_rejected`. So both were reverted.

**Test.** `test_a_correct_offset_may_narrow_in_a_window` in `tests/validation/test_drifting_offsets.py` is an expected failure, and passes if the deviation is unchanged.
