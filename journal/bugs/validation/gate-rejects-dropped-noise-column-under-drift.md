# The gate rejected a model without a useless column in a less predictable hour

A model that wrote none of the code found it while testing the fixes to the release gate. The gate reported a loss 3.6%
higher, and the model was 0.9% better on new rows.

**Cause.** All the information that was lost between two hours counted as the worth of the dropped column.

**Fix.** A column's worth follows from what [the substitute](gate-substitute.md) predicts, which a fall in predictability does not change.

**Test.** `test_gate_publishes_a_dropped_noise_column_in_a_less_predictable_hour`.

**Cost.** None measured.
