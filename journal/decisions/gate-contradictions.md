# Snapshots that contradict each other

**Problem.** A first window of two with [one inverted hour](../bugs/validation/first-window-of-two-keeps-inverted-hour.md) published a model near 0. At a click rate of 4% it skipped the
healthy hour, because a median's tie went to the higher rate, and published the inverted model.

**Options.** A real fit without each snapshot would cost rounds. The window's own fit cannot judge, since opposite hours cancel, and a large inverted hour wins.
Each column's regression of the label follows from the moments of round 1, so that is the fit under which snapshots score each other. Each snapshot has one vote.

**Rule.** A majority decides. In a tie the retrain repeats without the other half, and is rejected, so that an override publishes one side and no mixture. No verdict is
stored, so the next hour can form a majority. Click rates of which each fails against the other, over 4-fold apart, are a tie too. That is a change: an older hour that
has lost 80% of its clicks used to be skipped, but a newest hour with 5 times too many gives the same input. `train` had a tie-break for labels of its own, which is
deleted. It takes the same path, so it still trains on the named snapshot, and now warns.

**Shifted columns.** The same moments give the slope of a column with and without a snapshot. [The earlier attempt](../bugs/validation/window-keeps-hour-with-default-value.md) judged the newest
snapshot, which does not show whether its shift will last. Now only an older one is judged, and only if it lies outside the means before and after it. A shifted newest snapshot is
published, but not recorded as accepted, so the next window judges it. This also skips a first window's hour in which a column is 10 times too large.

**Open.** [A shift that two published hours share](../bugs/validation/shift-of-two-hours-stays-in-windows.md) is accepted, and stays in the windows after the column has returned.

**Tests.** `tests/validation/test_contradictions.py` and `test_culprits.py`.
