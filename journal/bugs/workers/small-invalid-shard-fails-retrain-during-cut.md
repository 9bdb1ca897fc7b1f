# One small invalid shard failed a retrain while the other workers were cut off

**Found by** a model that wrote none of the code, testing rounds under faults. One of twelve shards had a truncated file, and only its worker was connected
at the submission. The retrain failed at once. Without the cut, it published a partial model of 92%.

**Cause.** An input error ended the retrain if every connected worker reported one, whatever their share of the rows.

**Fix.** It does so only if the rest cannot reach the minimum coverage: see [the opposite case](absent-column-delays-retrain.md).

**Test.** `test_small_invalid_shard_does_not_fail_the_retrain_before_the_other_worker_connects` in `tests/nodes/coordinator/test_absent_columns.py`.

**Cost.** A mistyped column fails a retrain only once workers with over a tenth of the data are connected.
