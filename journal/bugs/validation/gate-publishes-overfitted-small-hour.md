# The gate published an overfitted hour (partly open)

A model that wrote none of the code found it, testing models and the release gate. An hour of 4,000 rows and 400 features was published with 24 times the log-loss of the model in service.

**Cause.** The expected loss was the training loss plus parameters / rows (Akaike). On separable rows the training loss is 0, and
that sum is small. The allowance for noise also grew as the clicks became fewer, and followed the smallest of 24 recent hours.

**Fix.** The optimism is now an approximate leave-one-out loss, computed from the histogram of the margins with one leverage for all
rows. If it exceeds the training loss, the estimate is not trusted, and the model is rejected for lack of evidence. Otherwise the
expected change is half the difference between the two models' optimisms, clipped to 3 standard errors around the measured
change. The published checkpoint stores its model's optimism. No row counts for more than a loss of 20.

The measured change cannot decide alone. Its error is larger than the spread of the true change, and has the wrong sign: the more
a model overfits, the better it looks on its own rows.

**Tests.** `tests/validation/test_loss_check.py`.

**Cost.** A model whose hours are all nearly separable is no longer replaced without an override. Each part of a round has 1 KB more
for each candidate. With the [new sample](gate-sample-aliases-with-row-order.md), a round of 2.5 million rows and 100 features took about 0.21 s of
one core instead of 0.165 s (medians of 7 retrains in one process, on a loaded machine). Checkpoints have format version 4.

## Both errors

`python -m benchmarks.gate_errors --first-seed 100 --settings 40 --hours 24`, with a window of 1. The settings have 4 to 400 features, click
rates of 0.1% to 30% and 60 to 3 million rows, with and without sampling, weights and a holdout. No threshold was tuned on these seeds.
Each cell is the number published of all models whose true log-loss changed by that much.

| Traffic | Release | Up to +1% | +1 to 5% | Over 5% |
|---|---|---|---|---|
| After a large hour | 0.3.0 | 275 of 300 | 13 of 61 | 9 of 119 |
| | Now | 289 of 300 | 8 of 61 | 0 of 119 |
| Ordinary, 10 or more clicks for each feature | 0.3.0 | 574 of 574 | 1 of 1 | none |
| | Now | 574 of 574 | 1 of 1 | none |
| Ordinary, 3 to 10 | 0.3.0 | 83 of 85 | 19 of 27 | 2 of 3 |
| | Now | 89 of 89 | 22 of 23 | 2 of 3 |
| Ordinary, under 3 | 0.3.0 | 122 of 124 | 42 of 44 | 39 of 61 |
| | Now | 59 of 105 | 27 of 43 | 4 of 81 |

**Not fixed.** With under 10 clicks for each feature, successive models of healthy hours differ by more than 5% by chance. No gate can
then publish every hour and no such model, and the hour's own rows do not show which is which. Half of the clicks can also be lost unnoticed
if the remaining rate is one that the model has accepted, as during a sale: those rows have the distribution of a healthy hour. Both have a
test that is expected to fail.

The rejections under 3 clicks for each feature were examined on the same settings, with other draws. 43 of 101 models up to 1% worse
were rejected. 38 of those came from three settings whose hours are separable, where the median model has 2 to 7 times the log-loss of a
constant prediction. Those settings also had 27 models that were over 5% worse, so the gate keeps rejecting them all, and asks for a
longer `window` or a larger `l2`. The other 5 were hours of 6 to 10 clicks. In series of 20 equally small hours, all 20 were published in each of 12 series
with `l2` of 0.01 or more, down to 10 clicks an hour, and in each of 8 series with 400 categories of a Zipf distribution and `l2` of 0.0001 or more.
With the default `l2`, the series published 7 to 20.
