# The list of retrains omitted an unfinished one

A model that wrote none of the code found it, testing the clients. After 20 later candidates, a pending retrain was not
listed.

**Cause.** `limit` cut the list by the time of submission.

**Fix.** `limit` omits only finished retrains. A related fault was that a pending retrain's first id answered 404 once its
record had expired, which with 100 models is at once. Aliases are now also stored in 256 keys of up to 100 each.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_pending_retrain_outlasts_a_full_queue`, and
`tests/nodes/coordinator/test_schedule.py::test_alias_outlasts_its_record`.

**Cost.** One more read of the store when a retrain changes its id, and up to about 1.3 MB in the store (calculated).
