# One extreme cell made every window fail

A model that wrote none of the code found it, testing models and the release gate. After one cell of 3.4e38, no window that contained its hour converged.

**Cause.** An unconverged retrain gave no verdict, and the check of units ignores a peak of a few rows.

**Fix.** Such an older snapshot is skipped as soon as its column sums have arrived, by [step 1](one-outlier-gets-every-window-rejected.md).
A window that does not converge for another reason is judged too. If a model is in service, it repeats without the older
snapshots that no published model has accepted.

**Tests.** `tests/validation/test_culprits.py`.

**Cost.** One more attempt for such a window.
