# A damaged old version made its intact published revert unreadable

**Found by** a model that wrote none of the code, flipping a bit in the entry of a reverted-to version on a single replica. `get_model` failed, and `status` showed no published version.

**Cause.** The time of training was read from the source's entry, and a failure there failed the whole read.

**Fix.** If no replica has the source's entry, the time is that of the version before it, which can only overstate the model's age. The copy's origin is then reported as a revert.

**Test.** `test_copy_of_a_damaged_version_is_described_with_the_preceding_commit_time` in `tests/nodes/coordinator/test_log_lookups.py`.

**Cost.** Not measured. The read still fails if the source is version 1, or if the version before it is damaged or a placeholder.
