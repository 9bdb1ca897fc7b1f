# One row raised the default `id_l2` 133-fold

A model that wrote none of the code found it, testing [an estimate of the factor of multiplied counts](fractional-factor-lowers-default-id-l2.md). Among 6,000 rows of real counts, one of 400 impressions had the rate 1/3.
The log-loss on new rows was 3.5% higher than without that row. No release had the estimate.

**Cause.** The estimate read only rows with fractional clicks, and ignored the 5,999 rows whose whole clicks refuted the factor.

**Fix.** The estimate is removed. It also depended on [the division into files](small-file-changes-default-id-l2.md).

**Test.** `test_one_rate_with_fractional_clicks_does_not_change_the_default_id_l2` in `tests/validation/test_aggregated_rows.py`.

**Cost.** Multiplied counts need an explicit `id_l2` again.
