# A largest file with times as text lets workers of release 0.5.0 select other rows (open)

**Found by** a model that wrote none of the code, testing [the check of quoted times](quoted-time-selects-other-rows-on-old-workers.md).

**Symptom.** One file stored `ts` as text, and seven as timestamps. With a worker of release 0.5.0, 160,200 of 195,600 rows were published with coverage 1.

**Cause.** The leader reads the column's type only from the largest file of the newest snapshot.

**Fix.** None was tried.

**Test.** `test_quoted_time_is_a_conflict_if_only_a_smaller_file_stores_times` in `tests/nodes/coordinator/test_mixed_release_requests.py` is an expected failure.
