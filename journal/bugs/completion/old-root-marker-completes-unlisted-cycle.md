# On a root, yesterday's marker completed a half-written hour

Found by a model that wrote none of the code, testing [the rule for unlisted cycles](unlisted-cycle-passes-as-new.md).

**Symptom.** The writer had deleted yesterday's parts of `hour=07`, left `_SUCCESS`, and written one part. No retrain had listed the name before, so that part was published.

**Cause.** The rule read only the data files' times.

**Fix.** A `FileSummary` has its marker's time too.

**Test.** `test_marker_of_a_cycle_without_a_retrain_completes_no_new_file` in `tests/nodes/coordinator/test_recurring_files.py`.

**Cost.** Nine bytes for each summary.
