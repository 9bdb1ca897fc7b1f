# Unselected rows set a column's shift and unit

**Found by** a model that wrote none of the code, testing concurrent models on real processes.

**Symptom.** With `where = "click = 1"` and a timestamp that was null in the other rows, models were converged with true gaps of up to 4.6e-6. With mean 1e9 and deviation 0.01, the retrain failed.
One unselected cell of 1e60 gave a gap of 0.15.

**Cause.** The store kernel chose the shift and the unit from all rows, whereas the moments, from which the optimizer judges rounding errors, cover only the training rows. Held-out rows and rows of weight 0 had the same effect.

**Fix.** Only rows of positive training weight choose them. Another row's cell is clipped to float32's range, and a column in which that or the shift loses a value is not shared.
A model accepts tiles that were scaled for other rows only if they are as precise, relative to its own moments, as the optimizer assumes (`is_precise_view`). Otherwise it loads alone.

**Rejected.** Sharing tiles only under equal filters would give each filtered model its own copy of ordinary columns.

**Tests.** `test_arbitrary_unselected_rows_do_not_change_the_optimum` in `tests/differential`, `test_every_model_gets_the_moments_of_its_own_rows` in `tests/readers/test_shared_reads.py`,
and `tests/optimizer/test_stored_precision.py`.

**Cost.** A view's moments are computed during the shared load instead of in round 1. The first of eight models took 5.1 s instead of 3.7 s in one run; that this is the cause is inferred.
A held-out cell beyond 3.4e38 times its column's unit is scored at that limit. No format changes.
