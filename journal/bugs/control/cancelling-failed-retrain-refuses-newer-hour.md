# Cancelling a failed retrain refused a concurrent request for a newer hour

A model that wrote none of the code found it while testing the previous fixes to requests and schedules.
The request had read its `revision` before the cancellation, and got a 409 although it undid nothing.

**Cause.** The cancellation's revision was stored for the whole model.

**Fix.** It is stored in the retrain's record, and fences the same requests as that of an unfinished retrain does.

**Test.** `test_cancellation_of_a_failed_retrain_does_not_refuse_another_snapshot` in `tests/nodes/coordinator/test_idempotent_writes.py`.

**Cost.** The record gains `late_cancellation_revision`, with a default. Once it has expired, the revision holds for the whole model.
