# After a forced recovery, a published retrain's first id answers `failed`

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** A request waited in the recovered etcd data, and had been published since. Its id answered "superseded" by its own version, and `--wait` exited 1. The right model was in service.

**Cause.** Reconciliation withdraws the waiting record without comparing its request with the published outcome's.

**Not built.** It could resolve the id to the published retrain. A resubmission for corrected files has the same request, and would then be reported as published.

**Test.** The expected failure `test_unlisted_id_resolves_to_the_retrain_that_was_published_later` in `tests/nodes/coordinator/test_archived_failures.py`.

**Closed** by [storing the control state under the head](../../decisions/documents-under-the-head.md): a forced recovery continues with one whole state, and merges none.
