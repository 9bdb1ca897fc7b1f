# A forced recovery ran a cancelled retrain while a due retrain waited

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** A model's request was cancelled, and versions followed. A recovery from older etcd data, while another model's scheduled retrain waited, published the cancelled one.

**Cause.** The copy omits an unfinished due time, so it compared as older than the store, and was discarded whole.

**Fix.** The [save count](stale-schedule-copy-replaces-newer.md) has precedence over the due times.

**Test.** `test_copy_whose_due_retrain_is_unfinished_is_newer` in `tests/nodes/coordinator/test_archived_failures.py`.

**Cost.** That of the count.
