# The gate published a model without its offset in a more predictable hour

A model that wrote none of the code found it while testing the fixes to the release gate. The model was 9% worse on new
rows.

**Cause.** The offset's worth was the change of the information between two hours, and the drift cancelled it.

**Fix.** The offset's worth is measured on the rows of the model in service, and both models are scored on the same new rows.
See [the substitute](gate-substitute.md).

**Test.** `test_gate_rejects_a_dropped_offset_in_a_more_predictable_hour`.

**Cost.** That of the substitute.
