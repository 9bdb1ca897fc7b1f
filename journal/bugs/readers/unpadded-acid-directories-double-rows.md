# Impala's replaced `base_N` directories were trained on

Found by a model that wrote none of the code, testing the fixes of the readers. `base_1`, `delta_2_2` and `base_3` gave 6,000
rows for 2,000. Impala itself was not run.

**Cause.** The pattern required Hive's 7 digits.

**Fix.** A write id has any length. An unpadded base is refused beside another such directory, or beside a file that Hive,
Impala or Spark wrote.

**Test.** `tests/readers/test_snapshots.py::test_transactional_table_with_unpadded_write_ids_is_refused`

**Cost.** Shards named `base_1` and `base_2`, or `delta_1_2`, must be renamed.
