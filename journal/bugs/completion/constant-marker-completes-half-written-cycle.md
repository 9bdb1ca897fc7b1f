# Ignoring a constant marker completed a half-written cycle

**Found by** a model that wrote none of the code, testing a fix for [a marker that never changes](constant-marker-blocks-latest.md). With `require_marker = false`, a cycle of `latest` that had
only `part-00000-of-00004` and `_temporary` was published with 20,000 of 80,000 rows.

**Cause.** The comparison of cycles ignored the old marker, but the listing still took it as proof of completion, and so skipped the checks of an unmarked snapshot.

**Fix.** That change was removed. The listing precedes the comparison with the model's record, and is cached for all models, so it cannot tell that a marker is constant.

**Test.** `test_old_optional_marker_completes_no_half_written_cycle` in `tests/nodes/coordinator/test_recurring_files.py`.

**Cost.** A constant marker blocks the name again until it is deleted.
