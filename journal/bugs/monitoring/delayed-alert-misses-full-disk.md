# The delay alert missed a full disk

Found by a model that wrote none of the code, testing the alerts. While no disk had room for a round's record, `status` said `delayed` in 40
of 40 samples, and `detnewton_retrain_delayed` was 0 or absent in all. So `DetnewtonRetrainDelayed` could not fire.

## Cause

The gauge read only the running retrain's progress. A failed write ends the run, and is reported apart from the progress.

## Fix

A replica whose write has failed exports 1 while `status` gives the current retrain as delayed, also if it has resigned. The gauge
is now 1 in 40 of 40 samples.

## Test

`test_failed_write_sets_the_delay_gauge` in `tests/nodes/coordinator/test_retrain_alerts.py`.

## Cost

No further read, and no format change.
