# The previous cycle's `_SUCCESS` completes a recurring name after its first new file

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** The writer deleted the old data files but not their marker. A model of 4,001 of 16,004 rows was published with coverage 1.

**Cause.** Only data files and `label_marker` were compared with the earlier time.

**Fix.** Each site's summary identifies its root's marker, and the same marker counts as a shared file. A request's manifest waives that for
the ordinary marker.

**Failed attempt.** Reading the marker when the summary was built paired a cached listing's old files with the next cycle's marker, whose retrain
then waited for ever. The marker is now read before the files, and cached with them.

**Test.** `test_marker_of_the_previous_cycle_does_not_complete_new_files` and `test_cached_files_are_not_recorded_with_the_next_cycles_marker` in
`tests/nodes/coordinator/test_recurring_files.py`.

**Cost.** A writer must rewrite or delete its marker in each cycle. One more lookup for each root and listing of a name without a time; not measured.
