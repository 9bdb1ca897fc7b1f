# The gate ignored a dropped categorical encoding

A model that wrote none of the code found it while testing the release gate and the order of retrains. After a request
left out `categorical` for an integer column, a model that was 10% worse was published.

**Cause.** The column was still an input, so nothing counted as omitted, but the model in service was scored without its
indicators.

**Fix.** A column that changes between numeric and categorical has its former features omitted. The new ones are
credited.

**Test.** `test_gate_weighs_the_inputs_that_settings_drop_against_those_that_they_add`.

**Cost.** None.
