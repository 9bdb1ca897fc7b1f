# Offsets that saturate every row left an id model unconverged

**Found by** tests of the id optimizer with extreme values.

**Symptom.** With offsets of ±30 or more in every row, the retrain ended with `converged: false`. Its objective fell by the same 0.11 in each round.

**Cause.** A step is shortened by the variance of the margins' changes, estimated as its slope over the rows' total curvature. That was 0, so the length was 1e-152, and only `intercept_shift` moved the point.

**Fix.** The estimate uses at least a tenth of the curvature at the click rate. A step that is too long is rejected as before, and the certificate is unchanged.

| Rounds for three seeds; "none" if unconverged after 50 | ±10 | ±30 | ±100 | ±1,000 |
|---|---|---|---|---|
| Before | 15 to 16 | none | none | none |
| Failed attempt: the curvature at the click rate, only in place of 0 | 15 to 16 | 21 | 32 to 33 | none |
| After | 10 to 11 | 15 to 18 | 19 to 24 | 21 to 27 |

Never shortening a step gave margins that were not finite.

**Test.** `test_offsets_of_both_signs_converge` in `tests/ids/test_id_optimizer.py`.

**Cost.** Steps also change if a model nearly separates the labels. Of 96 other problems, 64 of them generated with strong signals, 23 took fewer rounds, and two took more: 35 instead of 34, and 41 instead of 35.
The same three, with `id_l2 = 1e-6`, were unconverged before and after.
A model that wrote none of the code found one problem that now ends unconverged: it needs 58 rounds instead of 44, above the default `max_rounds` of 50. It has `l2 = 1e-9`, a dense column that leaks
the label, offsets of the wrong sign and lognormal weights. With the default `l2` it takes 27 rounds instead of 31. No remedy was tried.
`test_nearly_separable_rows_converge_with_a_tiny_l2` in `tests/ids/test_known_issues.py` is an expected failure for two such problems. One needs about 70 rounds.
The other is unconverged after 200 at an independently measured gap of 1.2e-10, and the message advises subtracting an offset from a column whose values are near ±1.
