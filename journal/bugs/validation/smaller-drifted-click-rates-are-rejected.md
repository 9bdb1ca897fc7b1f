# Every smaller hour of click rates was rejected after drift (partly open)

A model that wrote none of the code found it, testing [a rule for few rows](ninth-of-click-rates-passes.md). A table of 100 campaigns and 4 placements lost 60% of its cells, and the campaigns' rates moved.
The first such hour's model was 2.9% better on new rows, but it and all later ones were rejected as 3% worse. The same happened when 550 rows of 30 features became 70. No release had the rule.

**Cause.** As the rows fell toward the number of parameters, the rule counted the gain over the model in service as overfitting. Drift gives such a gain too, even where the residuals show no dispersion.

**Fix.** The rule is removed, with the leverage that the baseline stored for it. Of 228 generated smaller hours with drift and a model under 0.5% worse, it rejected 125. Without it, 35 are rejected, as before the rule.

**Failed attempt.** Keeping only the part that rests on the residuals rejected 53 of them.

**Test.** `test_a_smaller_hour_of_click_rates_is_published_after_drift` in `tests/validation/test_aggregated_rows.py`.

**Cost.** Hours with a ninth of the rows can publish a worse model again, and so can about half of the harmful hours of [copied rows](copied-click-rates-pass.md).

**Still open.** Most of the 35 are dense hours. On other seeds, 33 of 43 such rejections came from [the rule for a 10-fold fall of the rows](truncated-hour-of-click-rates-passes.md), which ignores a gain because it cannot tell drift from overfitting.
They need an override. `test_an_hour_with_under_a_tenth_of_the_click_rates_is_published_after_drift` in the same module is an expected failure.

**Later change.** [This decision](../../decisions/gate-small-hours.md) supersedes what is called open above.
