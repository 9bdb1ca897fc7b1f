# Healthy hours were rejected once a sampling offset was dropped

A model that wrote none of the code found it, testing clients. Hours kept a quarter of their non-clicks, and an offset corrected for that. When the sampling ended, or a weight or `negative_sampling_rate` replaced the offset,
every hour was rejected with "clicks are missing".

**Cause.** The accepted click rates are corrected for weights and for `negative_sampling_rate`, but not for an offset, which may be anything. While the offset is in use, the model in service predicts the change. Without it, nothing did.

**Fix.** If the settings have no offset, and that of the last accepted snapshot had a positive mean, that snapshot's click rates also count as accepted with the mean removed from their log-odds.
The hour's rate must be within `gate_min_click_ratio` of the result in both directions, so dropping another kind of offset excuses only a loss of clicks of about that size. The rule ends with the next publication.

**Test.** `tests/validation/test_sampling_offset.py`.

**Cost.** No format changes. The time was not measured.

**Limit.** The mean stands for every row, so an offset for a sampling rate that differs widely between rows or sites may still need one override.
