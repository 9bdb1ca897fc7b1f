# One extreme cell made its column underflow, and the model claimed convergence

**Found by** a model that wrote none of the code, testing concurrent models on real processes.

**Symptom.** With one training cell of 1e60 that the optimum saturates, the coefficient was about 0 instead of 0.99. The model was converged, with a true gap of 0.15.

**Cause.** The column's unit follows from its extremes, so its other cells underflowed float32. The bound assumed 48 bits for every cell.

**Fix.** The leader derives the cells' resolution from each column's range, and adds the gap that it can hide to the bound (`bound_underflow_gap`). If that exceeds half the tolerance, the retrain
ends unconverged and names the column. An extreme cell in an unselected row [has no effect](unselected-rows-set-shift-and-unit.md).

**Rejected.** Refusing the file on the worker would also refuse extreme cells of both labels, whose optimum does not depend on the small cells.

**Tests.** `test_model_with_a_saturated_extreme_cell_is_optimal_or_names_the_column` and `test_extreme_cells_of_both_labels_still_converge` in `tests/optimizer/test_stored_precision.py`.

**Cost.** Such a retrain publishes nothing, and can use all of `max_rounds` first. No format changes.
