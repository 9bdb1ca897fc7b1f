# The held-out log-loss counted no row above 600

A model that wrote none of the code found it, testing models and the release gate. `train` printed 0.18 where one held-out row alone added 26.8.

**Cause.** The gradient pass stores margins clipped to 600, and the reported metrics used those.

**Fix.** The metrics compute the clipped margins again. The gate's decision has its own sums, which limit each row's loss on purpose.

**Test.** `test_the_held_out_log_loss_counts_an_extreme_row_in_full` in `tests/training/test_gate.py`.

**Cost.** One dot product for each such row. The time was not measured.
