# The shard `base_20270101` was taken for Hive's

Found by a model that wrote none of the code, testing the fixes of the readers. `train` refused it beside another shard.

**Cause.** A date has at least 7 digits, like a write id.

**Fix.** A date of this century, with or without a time, is no write id.

**Test.** `tests/readers/test_snapshots.py::test_shards_may_be_named_base_and_delta`

**Cost.** A table with over 20 million writes is not recognized if all its ids look like dates.
