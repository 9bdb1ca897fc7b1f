# Counts that were multiplied by a fraction get too low a default `id_l2` (open)

A model that wrote none of the code found it with whole factors, testing [the counting of impressions](aggregated-click-rates-are-rejected.md), and [their fix](truncated-hour-of-click-rates-passes.md) left the others.
A sample's counts times 37.3, rounded, have no common factor. The default `id_l2` is 37 times too low, and the models are 0.3% to 1% worse than those of release 0.5.0. An explicit `id_l2` avoids it.

**Failed attempts.**

- Taking weights with fractional clicks for no counts restores the treatment of release 0.5.0. That release rejected 14 of 14 such healthy hours with 40 categories, so the change was dropped.
- A rate's denominator divides the impressions that were observed: 1/7 with the weight 261 shows a factor of 37. Each block took the lowest such ratio of up to 32 rows, and the snapshot's lowest one divided the impressions.
  With the factor 37.3, in 7 hours of 6,000 rows and 3,000 ids, the next hour's log-loss fell by 0.6% to 1.3%.
  But the model then depended on [the division into files](small-file-changes-default-id-l2.md) and on [a single row](one-row-raises-default-id-l2.md), so the estimate was removed.

If the rates were rounded, or the clicks were multiplied and rounded too, the files equal those of real counts, and no fix is possible.

**Test.** `test_default_id_l2_ignores_a_fractional_factor_of_the_impression_counts` in `tests/ids/test_known_issues.py` is an expected failure.
