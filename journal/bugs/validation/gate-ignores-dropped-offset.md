# The gate ignored a dropped offset

A model that wrote none of the code found it while testing the release gate and the order of retrains. After a request
left out `offset`, a model that was 11% worse was published.

**Cause.** The model in service was scored without its offset, which no worker loads.

**Fix.** A dropped or replaced offset is an omission. A constant replaces it in [the substitute](gate-substitute.md), at a cost that was
measured when the model was published. If that is unknown, the model is rejected.

**Test.** `test_gate_weighs_the_inputs_that_settings_drop_against_those_that_they_add`.

**Cost.** That of the substitute.

**Failed attempts.** The change of the normalized entropy since the last snapshot mistook drift for the offset's worth.
