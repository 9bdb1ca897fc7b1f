# The gate published a small hour after a revert to an expired version

A model that wrote none of the code found it while testing the release gate and the order of retrains. An hour of 3,000
rows replaced a model of 100,000 rows, and was 11% worse.

**Cause.** The optimism and the click count of the model in service had expired with its checkpoint, and the gate
assumed equal volumes.

**Fix.** The model's own `row_count`, which never expires, gives the ratio of the volumes.

**Test.** `test_row_count_stands_in_for_the_volume_after_a_revert_to_an_expired_version`.

**Cost.** None. A model without `row_count` still counts as having the candidate's volume.
