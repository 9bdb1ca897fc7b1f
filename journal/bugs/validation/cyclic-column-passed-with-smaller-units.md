# A column whose majority value had changed passed with smaller units

A model that wrote none of the code found it, testing an unreleased change to the gate. 55% of `price` was a floor, which rose from 2 to 2.5. Four hours later, the column was divided by 10.
That hour was published, and the models of its windows of three were 2.4% to 2.5% worse. Release 0.5.0 rejects it.

**Cause.** [The attempt to accept a window's first midnight](first-midnight-is-rejected.md) exempted such a column from the check of deviations whenever its largest magnitude had not risen.

**Failed attempt.** Exempting only a column that widened left [default values undetected](cyclic-column-passed-with-default-value.md).

**Fix.** The exemption was reverted.

**Test.** `test_a_price_whose_floor_has_changed_may_not_change_its_units` in `tests/validation/test_culprits.py`.

**Cost.** A window's first midnight can need an override, as in release 0.5.0.
