# The gate rejected a better model with new categories

A model that wrote none of the code found it while testing the release gate.
After a request made a numeric column categorical, a model that was 8% better was rejected. So was one that added an offset
in a small hour.

**Cause.** With any omission, the gate charged the new parameters' optimism and discarded the measured losses.

**Fix.** The measured upper bound applies again, raised by what the omitted inputs are worth.

**Test.** `test_a_column_that_becomes_categorical_is_credited_with_its_measured_gain` and
`test_a_new_offset_is_credited_with_its_measured_gain_in_a_small_hour`.

**Cost.** That of [the substitute](gate-substitute.md).
