# The release gate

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
