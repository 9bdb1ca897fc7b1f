# After a Delta table was restored, the leader kept the withdrawn commit's files

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** A table was restored from a backup, and its writer reused a version number. The leader published a model of the withdrawn rows
with coverage 1.0, and a resubmission returned the earlier model.

**Cause.** The caches of live files and of compactions were keyed by the table's id and the version number alone.

**Fix.** A cached state stores the identity of its last commit file, and applies only while the store has that same file. Commits are
contiguous, so withdrawing an earlier one withdraws the last one too. The cache of compactions is part of that state.

**Test.** `test_delta_files_equal_the_librarys_after_restores` and
`test_delta_correction_with_the_version_of_a_withdrawn_compaction_is_a_correction`.

**Cost.** One to three metadata requests validate the cache for each listing. The time was not measured.
