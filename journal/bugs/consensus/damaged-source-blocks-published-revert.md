# A damaged old version made its intact published revert unreadable

**Found by** a model that wrote none of the code, flipping a bit in the entry of a reverted-to version on a single replica. `get_model` failed, and `status` showed no published version.

**Cause.** The time of training was read from the source's entry, and a failure there failed the whole read.

**Fix.** If no replica has the source's entry, the time is that of the nearest readable version before it, which can only overstate the model's age.
If there is none, it is that of the first readable version after it. The copy's origin is then reported as a revert.

**First attempt.** It read only the version directly before the source, so the read still failed for version 1, and after a damaged entry or a placeholder.
For a copy of a copy, it took the version before the intact copy, which understated the age.

**Test.** `test_copy_of_a_damaged_version_is_described_with_the_nearest_commit_time` in `tests/nodes/coordinator/test_log_lookups.py`.

**Cost.** Not measured. If no earlier version is readable, the age is understated by the interval to the next readable one.
