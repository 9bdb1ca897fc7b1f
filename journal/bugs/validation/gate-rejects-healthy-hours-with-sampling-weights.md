# Sampling weights got healthy hours rejected

A model that wrote none of the code found it, testing models and the release gate. With non-clicks weighted 100, every hour was rejected once the volume had halved. An hour that had lost 75% of its clicks
passed.

**Cause.** Kish's effective size assumes that weights are independent of the label. It counted 210 clicks for 21,000.

**Fix.** Workers sum the squared weights of each class. The optimism, the information and the interval of the click rate all use the
size that follows from those.

**Tests.** The two `test_weights_of_sampled_non_clicks_*` in `tests/validation/test_loss_check.py`.

**Cost.** None beyond [the new sums](gate-publishes-overfitted-small-hour.md).
