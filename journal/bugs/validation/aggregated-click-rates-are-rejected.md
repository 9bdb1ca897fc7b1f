# Healthy hours of aggregated click rates were rejected

A model that wrote none of the code found it, following an advertising team's workflow. Impressions that were grouped by advertiser, site and device
gave an equally good model every hour, and each was rejected. Their default `id_l2` was 370 times that of the same impressions as single rows.

**Cause.** Each row counted as one weighted click and one weighted non-click. A few rows hold most impressions, so the effective size was 3,700 instead of 1.5 million.

**Fix.** A click rate's weight is documented as its impression count, so no setting is needed. A block has impression counts if it has a rate strictly
between 0 and 1, its weights are integers without a common factor, and each such rate rounds to at least one click and one non-click. Soft labels and scaled weights fail that, and count as before.

- Workers give each counted impression the weight 1 in the gate's sums, and draw the scored rows in proportion to their impressions.
- One such block makes the whole snapshot count impressions for its effective size and for `id_l2`, because a file that is sorted by rate has blocks without any.
  In those blocks the workers' sums still assume more noise.
- A held-out row remains one observation, since the holdout draws whole rows. The allowance for rounding errors still counts rows.

**Tests.** `tests/validation/test_aggregated_rows.py`. `test_model_and_gate_sums_equal_those_of_the_expanded_rows` in `tests/datasets/test_click_rates.py`
compares the sums with those of one row for each impression.

**Cost.** A split's summary gains a flag, and a round's record a number if there are counts. Release 0.5.0 ignores both, so its `audit` computes another
default `id_l2` for such a retrain (inferred from the code). Loading takes another pass over the labels if they are floats. The time was not measured.
