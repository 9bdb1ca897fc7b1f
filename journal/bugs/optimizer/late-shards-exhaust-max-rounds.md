# Shards that arrived one after another used up `max_rounds`

Found by a model that wrote none of the code, testing rounds, workers and relays.

**Symptom.** Small shards arrived about one for each round. The retrain failed as not converged after 50 rounds, although the same files
converge in 8.

**Cause.** Each arrival restarts the optimizer on another objective, but the earlier rounds still counted. Id models already discounted
them.

**Fix.** A restart for other files or other included splits sets `abandoned_round_count`.

**Tests.** `test_late_shards_do_not_use_up_max_rounds` in `tests/training/test_shard_disks.py`.

**Cost.** A retrain whose rows keep changing can take more than `max_rounds` rounds in all.
