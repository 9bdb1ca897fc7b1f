# An hour with a ninth of the rows of click rates was published

A model that wrote none of the code found it, testing [the fix for truncated hours](truncated-hour-of-click-rates-passes.md). After hours of 400 or 550 aggregated rows with 30 features,
one of 42 or 60 rows was published with a model 2.6% to 7% worse. Release 0.5.0 rejected it, as it did most healthy hours of click rates.

**Cause.** Let `h` be the parameters over the rows. The optimism assumed a small `h` in two ways. The residuals keep only `1 - h` of the noise, so the dispersion came from 11 degrees of freedom.
And the excess loss on new rows is the gain on the training rows over `1 - h`, not that gain itself.

**Fix.** One ratio corrects both: `1 - h` over its value with the rows of the model in service. The optimism is divided by it. For the share that it lacks to 1, the gain over the model in service
replaces the residuals, less the gain of a refitted intercept. The ratio is 1 if the rows have not fallen, if as many impressions are aggregated more coarsely,
if the model in service had as large an `h`, and without impression counts.

**Measured** with `tests/validation/trainer.py` on 2,400 generated pairs of hours, on seeds that were not used to choose the rule, together with [the fix for copies](copied-click-rates-pass.md).
They have 20 kinds of healthy and faulty change, up to 70 parameters, equal to heavy-tailed counts, and a row's residual has a deviation of up to 0.8. The table counts rejections by any check.

| True increase of the log-loss | Hours | Release 0.5.0 | Before | After |
|---|---|---|---|---|
| Under 0.5% | 1,676 | 1,156 | 185 | 187 |
| Over 2% | 470 | 416 | 264 | 385 |
| Over 2%, with a sixth to a tenth of the rows | 108 | 108 | 54 | 102 |

**Failed attempts**, on 1,800 other pairs. Before them, 124 of 1,254 harmless hours were rejected, and 191 of 362 harmful ones.

| Rule | Harmless | Harmful |
|---|---|---|
| A sandwich estimate, with each row's leverage estimated from its curvature | 145 | 240 |
| The division alone, without the gain | 125 | 240 |
| The ratio with the gain, but counting a coarser aggregation as lost rows | 160 | 289 |

**Test.** `test_an_hour_of_fewer_distinct_rows_is_rejected_only_if_its_model_is_worse` in `tests/validation/test_aggregated_rows.py`, whose oracle is the true log-loss,
and `test_click_rates_of_a_ninth_of_the_rows_give_no_worse_model` in `tests/validation/test_known_misjudgments.py`.

**Cost.** A baseline gains one number, which earlier releases ignore. With under about 4 rows for each parameter, and more before, drift counts as noise in part. The time was not measured.

**Limit.** Most remaining misses have heavy-tailed counts, where [a few rows](heavy-rows-of-click-rates-pass.md) decide the model. Of the 187 harmless hours that are rejected, 81 are aggregated over 10 times more coarsely than the hour before,
to under 4 rows for each parameter, and need one override.
