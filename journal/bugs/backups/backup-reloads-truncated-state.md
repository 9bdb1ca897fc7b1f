# A backup that waited for a commit dropped the versions behind a damaged entry

Found by a model that wrote none of the code, testing [the fix](start-truncates-salvageable-history.md) for a truncated state.

**Symptom.** After a kill during a commit, with the replicas running but unready, `backup --skip-damaged` exited 0 with 5 of 26 versions.

**Cause.** Two waits read the stored state again, which replaced the rebuilt one.

**Fix.** A reload never lowers the version.

**Test.** `test_start_with_a_corrupt_state_hides_no_version_behind_a_damaged_entry` in `tests/storage/test_damaged_entries.py`.

**Cost.** None.
