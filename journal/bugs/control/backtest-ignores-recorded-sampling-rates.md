# A cluster's backtest applied one sampling rate to every hour

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** Two hours kept a quarter of their non-clicks and two kept all, and each was published with its rate. `backtest` reported a calibration of 2.73 across the change, and exited 0.

**Cause.** Every candidate of the chain took the configured or the given rate. Only windows consulted the recorded ones.

**Fix.** A candidate with `baseline_version` and no given rate takes the one that is recorded for its snapshot, label, weight and offset, or else that of its neighbours.
If those differ, it is refused. A given rate still corrects a mistaken record, but is refused across a recorded change.

**Failed attempt.** The first fix also took other and deleted models' rates. A model that sampled by `where` then gave another's backtest calibrations of 2.71 and 0.29.
Now only the model's own statements supply a rate, another's can only refute one, and none counts if its model is in service with another `where`.

**Test.** `test_backtest_scores_each_hour_at_its_recorded_rate`, and `test_backtest_takes_the_recorded_rate_or_that_of_both_neighbours`.

**Cost.** An hour that was never retrained and lies at a change of the rate fails in a backtest. Time: not measured.
