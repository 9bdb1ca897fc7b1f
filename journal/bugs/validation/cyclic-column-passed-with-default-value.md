# A column whose majority value changed every hour passed with a default value

A model that wrote none of the code found it, testing an unreleased change to the gate. 60% of a column was a floor that changed every hour, and 5% of one hour's cells were 0.
That hour was published and never skipped, and the models of its windows of three were up to 6% worse.

**Cause.** [The attempt to accept a window's first midnight](first-midnight-is-rejected.md), which has the losses, exempted any widening that kept the column's largest magnitude.
The check of default values misses such a column too.

**Fix.** The exemption was reverted.

**Test.** `test_default_value_is_rejected_in_a_column_whose_majority_value_changes` in `tests/validation/test_known_misjudgments.py`.

**Cost.** A window's first midnight can need an override, as in release 0.5.0.
