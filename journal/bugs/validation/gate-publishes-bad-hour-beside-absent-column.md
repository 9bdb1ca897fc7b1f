# The gate published an hour without most of its clicks after a column had left the files

**Found by** a model that wrote none of the code, testing the gate. The stored Hessian was corrupt, or a revert had returned to an expired version. The next hour
lacked a column with a mean of 15 and 90% of its clicks, and was published, 41% worse.

**Cause.** Without a stored fit, the substitute for the model in service took that column as 0. It then predicted few clicks, which excused the hour.

**Fix.** The models then cannot be compared, and the retrain is rejected.

**Failed attempt.** Replacing the column by its stored mean still predicts too few clicks if it was strong. A further review got a model published that was 71% worse.

**Test.** `tests/validation/test_absent_column.py`.

**Cost.** Healthy hours are rejected too, until one is overridden. So they are if a column leaves the files at an upgrade from release 0.1.0, which stored no such fit.
That test's file has the expected failure.

The acceptance scenario `faults-5` meets this case: after two reverts to expired versions, it had 6 of 82 retrains rejected. The scenario and its rule are unchanged.
The regression that would replace the column has expired with the checkpoint, so a fix must store it with the model.

Closed by [scoring the model in service exactly](../../decisions/gate-exact-comparison.md).
