# One sentinel cell got every window rejected

A model that wrote none of the code found it, testing models and the release gate. One cell of 2147483647 held its coefficient at 0, so the loss check rejected each window that contained its hour.

**Cause.** The loss check judges a model, and blamed no snapshot.

**Fix.** There are three steps, from the most specific evidence to the least:

1. An older snapshot is unfit if a column's deviation is 10,000 times the accepted range.
2. Any snapshot is unfit if [a smaller change harms the others](column-times-ten-passes-gate.md).
3. If the loss check still fails, the retrain repeats without the older snapshots that no published model has accepted: those whose
   weights shrink the effective size, or all of them if the rows prove the increase. That verdict is not stored, since the settings
   may be at fault.

**Tests.** `tests/validation/test_culprits.py`.

**Cost.** One more attempt for a window that has such a snapshot, and after step 3 for each later window too.
