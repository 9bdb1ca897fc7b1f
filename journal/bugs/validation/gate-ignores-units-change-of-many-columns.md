# A change of the units of many columns passed the gate

A model that wrote none of the code found it, testing the release gate. All 100 features of an hour were 10 times larger. It was
published 15% worse, and so was the next healthy hour.

**Cause.** The gate kept only the 8 largest changes of a snapshot, and required one column to explain the harm by itself.

**Fix.** It keeps all changes, up to 65,536 in a window. Columns whose magnitudes have moved with their deviation also count
together, with their correlations from the Hessian, less what sampling noise explains. The harm must still show on the window's
other snapshots.

**Rejected.** A sum over all changed columns would include flags that have only become more frequent. The noise of their coefficients
would then take the blame for a sale. A sum of squares alone misses correlated columns that share one signal.

**Tests.** `test_a_small_change_of_the_units_of_many_columns_is_unfit` and `test_many_flags_may_become_more_frequent_as_a_sale_starts`
in `tests/validation/test_culprits.py`. The check rejected nothing in the 8,641 retrains of [ordinary traffic](gate-ignores-offset-units.md).

**Cost.** A checkpoint has about 25 bytes for each changed column. If several are rescaled, the leader unpacks the Hessian once at
convergence. The time was not measured.
