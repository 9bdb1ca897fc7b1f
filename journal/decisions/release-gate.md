# The release gate

The checks of click rates and entropy described here have since become [verdicts](verdicts.md) on each snapshot.

## Held-out rows are opt-in

The default model must be the optimum of all rows, so that it can be compared with any other solver. Withholding 1% by
default would move it by about 1% of the sampling noise, which is hundreds of times the tolerance on a small data set.
So `holdout_fraction` defaults to 0, the report says whether its rows were held out, and the deployment guide sets 0.01.

## A comparison of the two models is not enough

A model trained on an hour that lost its clicks beats the model in service *on that hour*, also on held-out rows. The
same holds for labels that were joined to the wrong rows. Both faults show only against the last published hour, so the
checkpoint carries its click rates and its normalized entropy. A changed click rate is excused if the model in service
predicts it from the features, as after a change of the negative sampling rate.

## No extra round

The leader does not know in advance which round will verify convergence. Scoring only when a round is predicted to be
the last saves 1 KB a worker, and costs a round whenever the prediction is wrong. Workers score in every round, on at
most 65,536 training rows. AUC comes from 64 margin bins, and is within 0.002 of scikit-learn's exact value in the test.

## After an override

An overridden hour became the baseline, so the next ordinary hour was rejected as inflated. Keeping the old baseline
instead would need an override every hour after a real change. The next hour may now match either.

## Judge the loss on new rows, and the volume

On its own training rows the optimum always beats the model in service, so 0.1.0's loss check could not fail without a
large penalty. The loss on new rows exceeds the training loss by about p / n (Akaike), with the effective parameter
count p and the effective sample size n = (sum of weights)^2 / (sum of squared weights).

Adding p / n is not enough. The old allowance for noise, 1 / sqrt(clicks), is 13% for 2,000 rows at a click rate of 3%,
and hides it. Without any allowance, equal small hours would be rejected by chance, because the model in service is just
as noisy. So the allowance is scaled by the ratio of effective clicks to the last published hour's, up to 1. At equal
volume the rule is 0.1.0's. That also covers a window or a repeated snapshot, where the model in service has seen most
of the rows and its own loss is optimistic too.

With held-out rows, a small hour has too few of them to show anything. The expected loss is then what the two volumes
predict, clipped to the noise band around the held-out loss.

Eight seeds each, without held-out rows. The last column is the candidate's log-loss over that of the model in service, on
100,000 rows of the following hour (smallest, median, largest).

| Features | Rows, then rows | Rejected by 0.1.0 | Rejected now | True ratio |
|---|---|---|---|---|
| 20 | 200,000, 2,000 | 0 | 7 | 1.026, 1.046, 1.077 |
| 100 | 200,000, 2,000 | 0 | 8 | 1.234, 1.335, 1.444 |
| 20 | 200,000, 20,000 | 0 | 0 | 0.994, 1.001, 1.004 |
| 100 | 200,000, 20,000 | 0 | 2 | 1.012, 1.020, 1.024 |
| 20 | 2,000, 2,000 | 0 | 0 | 0.952, 1.009, 1.038 |
| 100 | 2,000, 2,000 | 0 | 0 | 0.910, 1.002, 1.046 |
| 100 | 20,000, 20,000 | 0 | 0 | 0.992, 1.002, 1.010 |

The gate still passes six of eight models that are 1 to 2.5% worse (fourth row), and one of eight that are 3 to 8% worse.

## Baselines describe the rows before sampling

The first guess was that a change of `negative_sampling_rate` trips the click rate check. It does not: the model in
service predicts the new rate. The first test, at a click rate of 3%, passed on 0.1.0 too. The cause is normalized entropy,
which depends on the class balance. With click rates of 0.1 to 0.3% and the sampling rate going from 0.002 to 1, it rose
from 0.907 to 0.969, from 0.871 to 0.962 and from 0.788 to 0.924, and 0.1.0 rejected all three healthy hours.

The baseline now holds the click rates and the entropy of the rows before sampling. The entropy comes from the margin
histograms that the workers send anyway, with the non-clicks weighted up. All three hours pass, and an hour with
misaligned labels or lost clicks is still rejected when the rate changes at the same time. Skipping the check whenever
the rate changes would have been shorter, and would have let that hour through.
