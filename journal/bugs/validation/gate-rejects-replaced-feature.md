# The gate rejected an equally good replacement of a feature

A model that wrote none of the code found it while testing the release gate and the order of retrains. `features`
replaced a column by a copy. The gate reported an increase of 8%, and the true one was 0.

**Cause.** The omitted column's worth was charged, and the added column's was not credited.

**Fix.** The candidate's measured gain over [the substitute](gate-substitute.md) is subtracted.

**Test.** `test_gate_weighs_the_inputs_that_settings_drop_against_those_that_they_add`.

**Cost.** That of the substitute.
