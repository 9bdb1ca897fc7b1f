# Without a root, the correction of a partial model was refused

Found by a model that wrote none of the code, testing shard registrations.

**Symptom.** A shard lost its duplicate rows while another was invalid, so the coverage fell from 0.943 to 0.930. The request failed as "no correction".

**Cause.** One digest covered all shards. It was ignored for a partial model, because the return of the missing shard changes it too.

**Fix and cost.** Shards are [compared one by one](absent-shard-counts-as-correction.md).

**Test.** `test_correction_of_a_partial_model_may_lower_its_coverage` in `tests/nodes/coordinator/test_stalled_work.py`.
