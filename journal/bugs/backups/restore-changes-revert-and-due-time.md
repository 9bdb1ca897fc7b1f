# After a restore, a revert was ignored and a published due time fired again

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** After a restore that skipped versions, a revert to the model in service saved no version, so it did not count as an
operator's choice. The independent review also read that a published due time fires again, which with changed settings could replace a revert,
and that the override of a rejected rewrite of the snapshot in service could be refused as "requested later".

**Cause.** The restore's copy was taken for an earlier, equal revert. The backup omitted a published due time, because equal settings give the same id.

**Fix.** Only an operator's copy confirms a revert. The backup holds the last due time whenever its retrain has finished.
The restored rejection counts as the last request.

**Test.** The last two of `tests/storage/test_restored_outcomes.py`, and the case `published` in `tests/storage/test_schedules.py`.

**Cost.** None.
