# The shard `delta_2027_01` was taken for Hive's

Found by a model that wrote none of the code, testing the fixes of the readers. `train` refused the snapshot.

**Cause.** The pattern of [unpadded write ids](unpadded-acid-directories-double-rows.md) took any two numbers.

**Fix.** A delta's first write id never exceeds its last. `base_2025` beside `base_2026`
[needs more evidence](bases-named-by-year-are-refused.md).

**Test.** `tests/readers/test_snapshots.py::test_delta_with_descending_numbers_is_a_shard`

**Cost.** None known.
