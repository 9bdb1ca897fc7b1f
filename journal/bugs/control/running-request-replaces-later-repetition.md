# A running request replaced a later repetition of the model in service

**Found by** a model that wrote none of the code, testing the control plane. With `hour-1` in service, it was requested with another `l2`, and then
with the original settings. The last request was reported as published, and the earlier one then replaced it.

**Cause.** A repetition ended no queued retrain, and neither did a requested follow-up or an attempt that found its earlier result still valid.

**Fix.** `confirm_request` ends the earlier requests in all three cases. It keeps one whose publication it could replace only with a permission that
it lacks, so a pipeline's retry undoes no rollback or label change.

**Test.** `test_repetition_ends_the_earlier_request_for_its_snapshot` in `tests/control/test_write_order.py`, and the search's scenarios `ordered
repetitions` and `ordered follow-ups`.

**Cost.** Such a repetition without `revision` gets 409, because it may be a copy of the first request.
