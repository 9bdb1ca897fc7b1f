# A truncated hour of click rates was published

A model that wrote none of the code found it, testing [the counting of impressions](aggregated-click-rates-are-rejected.md). After hours of 3,000 aggregated rows with 30 features,
one of 45 rows was published with a model 11.7% worse. Release 0.5.0 rejected it.

**Cause.** The impressions of one row share whatever the model cannot fit, so they are not independent evidence, and 31 parameters fitted 45 such residuals.
Counts of a sample that were multiplied by 100 had the same effect, and a default `id_l2` that was 100 times too low.

**Fix.**

- Workers sum the rows' squared residuals. Their ratio to those of independent impressions multiplies the optimism, as copies of rows do: only if the product has doubled,
  and up to twice the measured gain. A misfit that recurs in every hour therefore costs nothing.
- Nearly as many parameters as rows leave no residuals. So a model is unverified with under 4 rows for each effective parameter, if its rows have also fallen 10-fold.
- Weights with a common factor are no impression counts.

**Failed attempt.** The second rule alone published 130 rows of multiplied counts, 9.8% worse.

**Test.** `test_a_truncated_hour_of_dependent_impressions_is_rejected` in `tests/validation/test_aggregated_rows.py`.

**Cost.** The loss sums and the baseline gain two numbers each. The time was not measured.

It missed [a smaller fall of the rows](ninth-of-click-rates-passes.md), [copies](copied-click-rates-pass.md) and [a few heavy rows](heavy-rows-of-click-rates-pass.md).

**Limit.** The default `id_l2` and the checks of click rates assume independent impressions, as they do for single rows. So counts that were multiplied by a factor
that is no integer, or differs between rows, need an explicit `id_l2`.
