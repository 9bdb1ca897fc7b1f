# An hour with a default value in one column stays in its windows (partly open)

A model that wrote none of the code found it, testing the release gate. With `window = 4`, a counter was -99 in every row of one hour.
Its coefficient fell from 0.45 to 0.0003, and the next three healthy hours published models that were 6.3% worse. A temperature in
kelvins cost 5.0%.

**Cause.** Only a changed standard deviation leads to [the comparison on the window's other snapshots](column-times-ten-passes-gate.md).
A shift leaves the deviation unchanged, and a constant has none.

**Attempt, undone.** Commit `8505da4` has it. The baseline stored the range of each column's mean in the published models' windows. A snapshot was
unfit if all of these held:

- A column's mean was outside that range by over 2 accepted deviations plus the range's width.
- Its coefficient had shrunk so far that the shift moved the log-odds by over ln 4 less than the model in service predicted.
- The model was over 1% worse on the other snapshots, beyond sampling noise.

Two earlier versions had failed already. Storing every model's means rejected a healthy second hour if a timestamp's age predicts clicks. Storing only
the last mean rejected the return to the earlier units.

**Measured.** It skipped the hours above, and changed no verdict in 6,144 healthy retrains with windows of 2 to 8. Those had timestamps, gaps of up to 60
hours, counters that are reset, and sales.

**Why it was undone.** Another model that wrote none of the code found two worse bugs in it, on a cluster.

- If an item's age predicts clicks, its creation time meets all three conditions after a night or a weekend without snapshots. Twice `window` healthy hours
  were rejected, while the model in service had a log-loss of 0.46 to 2.38 instead of 0.25.
- A lasting shift was finally published from a window of one snapshot, which erased the ranges. After the repair, 6 healthy hours were rejected, while the
  model in service had about 8 times their log-loss.

The mistake was to measure harm only on the older snapshots. If the shift lasts, the model in service is the one that it harms most, and
the newest snapshot does not show whether it will last.

**Not tried.** Judge a shift only in an older snapshot, once a newer one has returned to the earlier mean. The model in service has then already learned
the fault, so this needs an earlier model to compare with.

**Tests.** In `tests/validation/test_culprits.py`, `test_an_hour_whose_shifted_column_harms_the_other_hours_is_unfit` is an expected failure. The next two
have healthy shifts.

**Closed** by [the check of default values](../../decisions/gate-default-values.md) and [that of shifted columns](../../decisions/gate-contradictions.md), which lists what remains.
