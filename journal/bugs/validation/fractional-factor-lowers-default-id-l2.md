# Counts that were multiplied by a fraction got too low a default `id_l2`

A model that wrote none of the code found it with whole factors, testing [the counting of impressions](aggregated-click-rates-are-rejected.md), and [their fix](truncated-hour-of-click-rates-passes.md) left the others.
A sample's counts times 37.3, rounded, have no common factor. The default `id_l2` was 37 times too low, and the models were 0.3% to 1% worse than those of release 0.5.0.

**Fix.** A rate's denominator divides the impressions that were observed: 1/7 with the weight 261 shows a factor of 37. Each block takes the lowest such ratio of up to 32 rows
whose clicks are fractional and whose rates have over 6 decimals. The snapshot's lowest one divides the impressions for `id_l2`. Real counts, and rounded or smoothed rates, give 1.

**Measured** on a cluster, in 7 hours of 6,000 rows and 3,000 ids. With the factor 37.3, the next hour's log-loss is 0.6% to 1.3% lower than before, and 0.3% to 0.4% lower than with release 0.5.0.
With 2.5, it is 0.1% higher than before and 0.5% to 0.8% lower than with that release. Every hour is published.

**Failed attempt.** Taking weights with fractional clicks for no counts restores the treatment of release 0.5.0. That release rejected 14 of 14 such healthy hours with 40 categories, so the change was dropped.

**Test.** `test_default_id_l2_counts_the_impressions_of_a_multiplied_sample` and `test_only_multiplied_counts_have_an_impression_weight_above_one` in `tests/validation/test_aggregated_rows.py`,
and `test_default_id_l2_ignores_a_fractional_factor_of_the_impression_counts` in `tests/ids/test_known_issues.py`.

**Cost.** A split's summary gains a number, which earlier releases ignore. Loading takes another pass over click rates. The time was not measured.

**Limit.** If the rates were rounded, or the clicks were multiplied and rounded too, the files equal those of real counts. Factors that differ between rows count as the lowest. Both need an explicit `id_l2`.
