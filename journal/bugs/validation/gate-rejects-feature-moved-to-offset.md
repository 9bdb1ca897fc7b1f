# The gate rejected an equal model whose feature had become the offset

A model that wrote none of the code found it while testing the fixes to the release gate. The gate reported a loss 10%
higher, and the model was 0.1% worse on new rows.

**Cause.** The column counted as omitted, and a new offset had no worth.

**Fix.** The column is no omission: the model in service is scored with its own coefficient for it. If the offset is
another column, it makes up for omitted features by its measured gain.

**Test.** `test_gate_publishes_an_offset_that_adds_or_replaces_a_feature` and
`test_gate_rejects_an_offset_that_does_not_replace_the_dropped_feature`.

**Cost.** That of [the added offset](gate-publishes-added-offset.md).
