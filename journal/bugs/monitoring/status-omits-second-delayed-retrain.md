# `status` and the delay gauge omitted a stuck retrain that was not first in the queue

**Found by** a model that wrote none of the code, running two models' retrains, of which the second was delayed. `status` had no problem, and `detnewton_retrain_delayed` was 0.

**Cause.** Both considered only the first running retrain.

**Fix.** Both consider every running retrain.

**Test.** `test_delayed_retrain_behind_a_running_one_is_reported` in `tests/nodes/coordinator/test_retrain_alerts.py`.

**Cost.** Not measured.
