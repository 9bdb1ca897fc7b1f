# A cluster's sweep with a window reported changed data

A model that wrote none of the code found it, following an advertising team's workflow. All 8 candidates converged, and the sweep failed with
"the snapshot's data has changed", although no file had.

**Cause.** The candidate with `l2 = 0.1` was worse than the model in service. The gate blamed the older snapshots that it had not
yet accepted, and shortened only that candidate's window.

**Fix.** No snapshot is blamed for a worse model if the penalties differ from those in service, or if the settings omit a column.
If the candidates' windows still differ, the sweep's error names the snapshots.

**Test.** `test_a_strong_penalty_does_not_shorten_the_window_on_a_cluster` in `tests/cli/test_sweep.py`.

**Cost.** If the penalties change while a harmful older snapshot that passes every check is in the window, the model is rejected
instead of being trained without it. Not measured.
