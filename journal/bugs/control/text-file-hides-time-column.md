# A largest file with times as text lets workers of release 0.5.0 select other rows

**Found by** a model that wrote none of the code, testing [the check of quoted times](quoted-time-selects-other-rows-on-old-workers.md).

**Symptom.** One file stored `ts` as text, and seven as timestamps. With a worker of release 0.5.0, 160,200 of 195,600 rows were published with coverage 1.

**Cause.** The leader reads the column's type only from the largest file of the newest snapshot.

**Fix.** The leader now [reads every file's schema](smaller-file-of-times-misleads-old-workers.md).

**Test.** `test_quoted_time_is_a_conflict_if_any_file_may_store_times` in `tests/nodes/coordinator/test_mixed_release_requests.py`.
