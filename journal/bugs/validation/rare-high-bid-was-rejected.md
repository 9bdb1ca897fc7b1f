# A rare, valid, high value was rejected in every later hour

A model that wrote none of the code found it, testing an unreleased change to the gate. `bid` had a mean of 1 and a deviation of 0.2, until one campaign bid 6 in 0.5% of the rows.
The clicks followed the unchanged true model, but all four later hours were rejected for a default value. Release 0.5.0 publishes them.

**Cause.** [The attempt to detect rare default values](rare-default-value-passes.md) accepted shares below 2%, and charged the column's whole gain without checking that its slope was lost.

**Fix.** The attempt was reverted.

**Test.** `test_a_rare_distant_value_that_the_clicks_follow_is_no_default` in `tests/validation/test_undetected_faults.py`.

**Cost.** A distant default value in under 2% of the rows passes, as in release 0.5.0.
