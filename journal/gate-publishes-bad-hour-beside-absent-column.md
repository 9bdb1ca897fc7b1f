# The gate published an hour without most of its clicks after a column had left the files

**Found by** a model that wrote none of the code, testing the gate. The stored Hessian was corrupt, or a revert had returned to an expired version. The next hour
lacked a column with a mean of 15 and 90% of its clicks, and was published, 41% worse.

**Cause.** Without a stored fit, the substitute for the model in service took that column as 0. It then predicted few clicks, which excused the hour.

**Fix.** Without the Hessian, the column's stored mean replaces it. Without even that, the models cannot be compared, and the retrain is rejected.

**Test.** `tests/verdicts/test_absent_column.py`.

**Cost.** One override after a revert to an expired version whose column has since left the files.
