# An hour with a ninth of the rows of click rates is published

A model that wrote none of the code found it, testing [the fix for truncated hours](truncated-hour-of-click-rates-passes.md). After hours of 400 or 550 aggregated rows with 30 features,
one of 42 or 60 rows is published with a model 2.6% to 7% worse. Release 0.5.0 rejected it, as it did most healthy hours of click rates.

**Cause.** Let `h` be the parameters over the rows. The optimism assumes a small `h` in two ways. The residuals keep only `1 - h` of the noise, so the dispersion comes from 11 degrees of freedom.
And the excess loss on new rows is the gain on the training rows over `1 - h`, not that gain itself.

**Failed attempts.** The tables count rejections by any check, of generated pairs of hours in `tests/validation/trainer.py`. A harmless model is under 0.5% worse on new rows, and a harmful one over 2%.
The ratio is `1 - h` over its value with the rows of the model in service.

The first set has 20 kinds of healthy and faulty change, up to 70 parameters, equal to heavy-tailed counts, and a row's residual has a deviation of up to 0.8.

| Rule | Harmless, of 1,254 | Harmful, of 362 |
|---|---|---|
| None | 124 | 191 |
| A sandwich estimate, with each row's leverage estimated from its curvature | 145 | 240 |
| The optimism over the ratio | 125 | 240 |
| The same, and the gain over the model in service replaces the residuals for the share that the ratio lacks to 1 | 160 | 289 |

Without counting a coarser aggregation as lost rows, the last rule rejected only 2 more of 1,676 harmless hours, and was adopted. But the set had few hours with both drift and a large fall of the rows,
and [the rule rejected those](smaller-drifted-click-rates-are-rejected.md). The second set adds them. Its rules include [the count of copies](copied-click-rates-pass.md).

| Rule | Harmless, of 1,081 | Harmful, of 329 | Harmful with a sixth to a tenth of the rows, of 102 |
|---|---|---|---|
| None, and no count of copies | 123 | 184 | 62 |
| The count of copies alone, which is kept | 123 | 210 | 62 |
| The copies multiply the dispersion | 125 | 211 | 62 |
| The same over the ratio | 145 | 239 | 77 |
| The same with the gain | 227 | 283 | 99 |

The ratio alone rejected 18 more of 116 tables of categories whose models were harmless, some of them 2% better. Such a rejection repeats every hour, whereas the next complete hour replaces a worse model.

**Test.** `test_click_rates_of_a_ninth_of_the_rows_give_no_worse_model` in `tests/validation/test_known_misjudgments.py` is an expected failure, as are five cases of
`test_an_hour_of_fewer_distinct_rows_is_rejected_only_if_its_model_is_worse` in `tests/validation/test_aggregated_rows.py`.

**Later change.** [This decision](../../decisions/gate-small-hours.md) supersedes what is called open above.
