# An hour with a default value in one column stayed in its windows

A model that wrote none of the code found it, testing the release gate. With `window = 4`, a counter was -99 in every row of one hour.
Its coefficient fell from 0.45 to 0.0003, and the next three healthy hours published models that were 6.3% worse. A temperature in
kelvins cost 5.0%.

**Cause.** Only a changed standard deviation led to [the comparison on the window's other snapshots](column-times-ten-passes-gate.md).
A shift leaves the deviation unchanged, and a constant has none.

**Fix.** The baseline stores the range of each column's mean in the published models' windows, in which old extremes expire. A column also enters that comparison if
both of these hold:

- Its mean in the snapshot is outside that range by over 2 accepted deviations plus the range's width. A column that is constant in every snapshot, such as
  the hour of the day, has no accepted deviation.
- Its coefficient has shrunk so far that the shift moves the log-odds by over ln 4 less than the model in service predicts. A sale
  that a column is confounded with shrinks it by less, since the gate accepts at most 4 times the click rate.

The snapshot is then unfit only if the model is over 1% worse on the other snapshots, beyond sampling noise.

**Failed attempts.** The first version stored every model's means. It rejected a model's healthy second hour if a timestamp's age predicts
clicks: the timestamp has a real slope in one hour, and loses it in two. No means are now stored if one snapshot has over 80% of
the window's weight, or for a column that has just begun to vary. The second version stored only the last mean, so the return to the earlier
units would have needed an override too.

**Tests.** In `tests/verdicts/test_culprits.py`, `test_an_hour_whose_shifted_column_harms_the_other_hours_is_unfit` and the two tests after it
fail without the fix. The next two have healthy shifts.

**Measured.** Verdicts were the same before and after in 6,144 healthy retrains, with windows of 2, 3, 4 and 8. Half were of
`tests/verdicts/ordinary_traffic.py`. The others had timestamps, gaps of up to 60 hours, counters that are reset, and prices and flags that move with sales.

**Cost.** A real and lasting shift that harms the other snapshots needs one override, or is rejected until they have left the window. A checkpoint
has 19 more bytes for each feature, and about 30 for each shifted column of a judged snapshot. The time was not measured.

**Not fixed.** A shift that moves the log-odds by less than ln 4 passes, such as a default of -1 in that counter (2.1% worse). So does any shift in
a [first window](first-window-keeps-column-times-ten.md), after a model of one snapshot, and in the first retrain after an upgrade. A fault that was
overridden passes again for some days.
