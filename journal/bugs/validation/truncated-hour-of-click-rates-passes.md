# A truncated hour of click rates was published

A model that wrote none of the code found it, testing [the counting of impressions](aggregated-click-rates-are-rejected.md). After hours of 3,000 aggregated rows with 30 features,
one of 45 rows was published with a model over 2% worse. Release 0.5.0 rejected it.

**Cause.** The impressions of one row share whatever the model cannot fit, so they are not independent evidence, and 31 parameters fitted 45 such residuals.

**Fix.** A model is unverified if its window has under 4 rows for each effective parameter, and a tenth of the rows of the model in service. The second condition admits tables that always have one row for each category.

**Test.** `test_a_truncated_hour_whose_rows_share_unmodelled_effects_is_rejected` in `tests/validation/test_aggregated_rows.py`.

**Cost.** The baseline stores the row count, so the first retrain after an upgrade lacks this check.

**Limit.** With more rows, large shared residuals, or counts that were multiplied after sampling, the noise is still understated, as it is for the same impressions as single rows.
