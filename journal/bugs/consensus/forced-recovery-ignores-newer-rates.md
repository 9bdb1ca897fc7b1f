# A forced recovery discarded the archive's newer sampling rates and verdicts

**Found by** a model that wrote none of the code, testing recovery procedures.

**Symptom.** After a recovery from old etcd data, a window trained on a rejected hour, or mixed sampling rates and published 1.4 times the odds. A second model found it too.

**Cause.** The archive's copy of a known model applied only if it had a failure, because nothing else showed that it was newer.

**Fix.** A copy with a higher [save count](stale-schedule-copy-replaces-newer.md) replaces the verdicts and rates of every model.

**Test.** `test_later_copy_without_a_failure_replaces_the_verdicts_and_rates` in `tests/nodes/coordinator/test_archived_failures.py`.

**Cost.** None outside a recovery. A copy whose failure the recovered queue already has is still ignored.
