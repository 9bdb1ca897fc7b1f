# Without a root, restored files counted as a correction after a rejected attempt

**Suspected by** a model that wrote none of the code, testing repeated requests, and reproduced on real processes. A bad correction was rejected, and the
files were restored. The next request, with a small shard's worker down, replaced the complete model of the same files by one with a coverage of 0.95.

**Cause.** Only a correction may lower the coverage, and the shards' digests were compared with those of the last converged attempt, which was the rejected one.

**Fix.** The publication records its digests, and they are compared instead. One that an earlier release has stored has none, so the old comparison applies to it.

**Test.** `test_correction_is_relative_to_the_model_in_service_and_not_to_a_rejected_one` in `tests/control/test_content_digests.py`.

**Cost.** Seven bytes for each shard on workers' disks in the model's document; the time is not measured.
