# A column that turns into one new value

**Problem.** A count that was [-99 for one hour](../bugs/validation/window-keeps-hour-with-default-value.md) lost its slope in every window that had the hour. A window of one
published a model without it.

**Options.**

- Limit the change of the mean. That was built earlier and undone, because timestamps move too.
- Measure the candidate's loss on the other snapshots. A window of one has none, and a long window dilutes the fault.
- Chosen: find a new point mass, and take as its harm what the column was worth in the last accepted snapshot. That needs no converged model, is the
  same for any window, and adds up over the columns of a failed feature store. A worthless column may take any value.

The worth is the column's score statistic from the moments, or its term in the model in service if that is larger, as for a bid that matters only less its floor.
Workers send each column's mode from about 256 rows in round 1. A categorical column counts as one column.

**What is not new.** A value that filled a quarter of the rows, either value of a flag, and a majority value of the last 168 snapshots, which is how an override
lasts. A column whose majority value has changed, such as the hour of the day, is exempt for as long. So a flag that sticks at 0 passes: an ended campaign has the same rows.

**Wrong guesses.**

- The mode was expected to find every sentinel. With -99 in 15% of a Poisson count's cells, the mode is 2 or 3. A distant extreme is now found from the moments:
  it must explain both the new mean and the new variance.
- Any new majority value first counted. Missing cells are filled with a value that can move every hour, so the share of the other values must also have halved.

**Kept.** The checks of units and deviations. They find extreme cells and rescaled columns, which have no point mass.

**Open.** [Rare defaults](../bugs/validation/rare-default-value-passes.md) pass, and a local hour's [first midnight](../bugs/validation/first-midnight-is-rejected.md) can be rejected.

**Tests.** `tests/validation/test_default_values.py`. [The healthy week and the cost](gate-segments.md) include this check.

[Faults that a second change excused](gate-combined-faults.md) later changed some of these rules.
