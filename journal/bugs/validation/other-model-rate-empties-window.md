# Another model's sampling rate made a window skip healthy hours

A model that wrote none of the code found it while testing the previous fixes to requests and sampling rates.
One retrain of a named model without the rate removed four of five older snapshots from the windows of `default`.

**Cause.** Another model was distrusted only if it stated another rate for one of the same snapshots.

**Fix.** A named model whose rates are all 1 is ignored, because it does not inherit the deployment's rate and may never have been
given one. So is `default`, if its rates are all 1 and it states one between two snapshots of another known rate. Applying that to any
rate [discarded true ones](rate-between-own-snapshots-is-ignored.md).

**Test.** `tests/nodes/coordinator/test_sampling_rates.py`.

**Cost.** Unsampled hours that only such a named model has retrained count as hours of unknown rate.
