# A column times 10 passed the gate

[An earlier attempt](../../decisions/train-windows.md) had failed, and a model that wrote none of the code reproduced the bug. One hour with a column
times 10 shrank its coefficient to an eighth, which cost 4.3% of log-loss while the hour was in the window.

**Cause.** A factor below about 50 also occurs in real traffic, so the check of units allows it.

**Fix.** The gate no longer asks whether the change is real, only whether it harms the other hours. A snapshot is unfit if all of
these hold:

- A column's deviation is 2.5 times outside the accepted range.
- That column's coefficient has moved enough to explain half of `gate_max_loss_increase`.
- On the window's other snapshots, the model is worse than the one in service by more than that limit, beyond sampling noise.

**Tests.** The two `test_a_small_change_of_units_*` in `tests/validation/test_culprits.py`.

**Cost.** A real and lasting shift that harms the other hours needs one override. A first window has no model to compare with.
