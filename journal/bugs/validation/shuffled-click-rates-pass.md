# Shuffled click rates passed in an hour of a few hundred rows

It was found by a model while testing click rates as labels. With up to 10,000 impressions in a row, an hour of 100 rows whose rates were in reverse order was published.

**Cause and fix.** Those of [the rejected healthy hours](aggregated-click-rates-are-rejected.md): the noise was estimated from the rows, not from the impressions.

**Test.** `test_gate_publishes_healthy_hours_and_rejects_lost_or_shuffled_clicks` in `tests/datasets/test_click_rates.py`.

**Cost.** See that entry.
