# A rescaled offset was published if the features explained most of it (partly open)

A model that wrote none of the code found it, testing the latest changes to the release gate.
The features explained 95% of the offset's variance. With `window = 1`, an hour with a tripled spread was published 54% worse.

**Cause.** A changed deviation counted only if the candidate was miscalibrated. Here its coefficients cancel the factor.

**Fix.** The offset's fitted coefficient replaces that condition. A factor on the offset divides the coefficient, whereas drift and a real
change of the offset do not. So a changed deviation counts if the coefficient, less 3 standard errors, is nearer to what such a
factor predicts than to its accepted range, which always includes 1.

Workers sum one Newton step of a regression on the offset and on both models' margins without it. No covariance with every feature
is needed: if the candidate cancels a factor, the difference of the two models is the part of the offset that the features explain.

**Tests.** `test_a_rescaled_offset_that_the_features_explain_is_rejected` and
`test_an_offset_that_takes_over_the_effect_of_a_feature_is_accepted` in `tests/validation/test_offsets.py`.

**Both errors.** A generator outside the repository drew 200 settings on which nothing was tuned: 3,000 to 60,000 rows, windows of 1 and 3,
and offsets with a true coefficient of 0.3 to 1.3, of which the features explain 0 to 95%. Each had 7 faulty hours: a factor, decimal logarithms, probabilities,
added noise, or lost cells. Its 5 healthy hours are extreme: the offset's spread really changes 2-fold or more or becomes 0, often with drift and a sale.

| Rule | Published, of 336 faulty hours over 5% worse | Blamed on the offset, of 450 healthy hours |
|---|---|---|
| Before the fix | 65 | 60 |
| Now | 51 | 61 |
| Without the coefficient's condition | 29 | 123 |
| Without the condition that the model in service loses 3% | 35 | 150 |
| Without the exemption for a fall of over 5-fold, unless to a constant | 67 | 35 |
| Without the check of the deviation | 180 | 0 |
| Without the check of the mean | 135 | 61 |
| Without the lower limit for the mean of a rescaled offset | 60 | 61 |

These hours follow three published models. The last six rows replay the newest snapshot's check on the recorded statistics, which gives 50 and 61 for
the present rule. Each mechanism prevents one of the errors, so none was removed. Of the 61 rejections, 52 are
[falls of over 5-fold](gate-rejects-correct-offset-under-drift.md). The other 9 have an offset with a true coefficient of 0.3 or 0.6, whose spread doubles or triples. That has an expected failure.
In 2,037 retrains of ordinary traffic with six kinds of offset, the check rejected one, as it did before the fix: an upstream model's mean
had risen by 1.2, and the clicks had not.

**Failed attempt.** Charging any significant change of the coefficient published 45 instead of 52 of the tuning settings' faulty hours, but rejected 68 healthy
ones instead of 63. A coefficient is biased toward 1 while the two models agree, so the accepted range of an imperfect offset is too narrow.

**Cost.** Each snapshot's score sums gain 20 numbers, and a stored level one. The time was not measured.

**Still open.** A spread that shrinks up to 5-fold passes if the model in service loses under 3% by it. The expected failure is in
`tests/validation/test_known_issues.py`. No fix is possible if the features explain all of the offset. Let the clicks follow `x` in every hour,
with the offset `x` in the earlier hours and `3x` in the newest. If the factor is a fault, the candidate's coefficient of -2 is wrong in
the next hour. If the upstream model has changed for good, that coefficient is right. Both cases have the same files.
