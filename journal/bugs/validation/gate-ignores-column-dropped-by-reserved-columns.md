# The gate ignored a column that `reserved_columns` dropped

A model that wrote none of the code found it while testing the release gate and the order of retrains. A model without
an important column was published, and was 12% worse.

**Cause.** The gate looked for omitted columns only if `features`, `exclude`, `weight` or `offset` had changed.

**Fix.** A column that the request reserves is an omission too. One that is reserved only as another model's label is
not, since that label must leave the features.

**Test.** `test_gate_weighs_the_inputs_that_settings_drop_against_those_that_they_add`.

**Cost.** None.
