# The gate ignored the offset's units (partly open)

A model that wrote none of the code found it, testing the release gate. An hour whose offset column was 10 times too large was
published 106% worse, and the next healthy hour trained on it again. Probabilities in place of logits passed too.

**Cause.** The check of units covered only features. The loss check scored both models with the same wrong offsets, to which only
the candidate had been fitted.

**Fix.** The newest snapshot of each published model records its offset's mean and standard deviation. A snapshot is unfit if one of them has left the
accepted range, and the clicks do not follow it:

- The mean has moved by over ln 3 upward or ln 4 downward, and the model in service is wrong by as much, in the same direction.
  The upward limit is ln 2 if the deviation has changed too, as with decimal logarithms.
- The deviation has changed 1.5-fold, and the model in service loses 3% more than usual after its intercept is fitted again. The
  comparison is with the better of the two models after an isotonic recalibration, so a sale does not count.
  [The offset's coefficient must have moved too](gate-publishes-rescaled-offset-of-upstream-model.md), unless the deviation has fallen over 5-fold.

In a first window, and with a new offset column, the candidate stands in for the model in service. A window of one is not exempt:
an offset's coefficient is fixed, so a model cannot adapt to its units.

**Rejected.** The features' limits do not suit an offset. A shift by 4 changes no magnitude 50-fold, and a correction for sampling
goes from constant to varying whenever the rate changes within an hour.

**False rejections.** The generator had six kinds of offset: seasonal, an adaptive sampling rate, rates by segment, a lagging upstream
model, heavy tails, and one whose true coefficient is 0.6. It also had drift, sales, sites that come and go, outages, counters that
are reset, windows of 1 to 8, and hours from a few hundred rows. The first version rejected 2 of 3,443 healthy retrains: one
for an overfitted model in service, one for an upstream model that lagged a sale. The allowance for overfitting was doubled, and
the upward limit rose from ln 2.5. With new seeds, this check then rejected or skipped nothing in 5,198 retrains. That limit
missed decimal logarithms, so the limit of ln 2 was added, and the check rejected nothing in 4,287 further retrains.

**The weight column** needs no such check. A factor on all of an hour's weights only changes that hour's share of the window, which
the loss check covers. With factors from 1e-6 to 1e6 in a window of 3 without drift, no model was over 0.3% worse.

**Tests.** `tests/validation/test_offsets.py`.

**Cost.** A lasting change that the clicks do not follow needs one override, and windows then mix both kinds of hour. The check
[applies in full from the third model](gate-skips-offset-check-in-second-hour.md). Score sums and accepted traffic gain a field each. The time was not measured.

**Still open.** A smaller shift passes. It has the rows of a changed click rate under a sampling rate that follows it, and the gate
accepts that. At a click rate of 12%, a shift by 1 cost 12 to 18% with a window of one, and 1 to 2% with a window of 3. An offset that
is mirrored about its mean keeps both statistics, and passed in a window of one.
