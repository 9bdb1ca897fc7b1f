# A missing outcome file gave 404 for a published retrain

**Found by** a model that wrote none of the code, deleting the files in `history/outcomes` of a running replica. It answered 404 for a retrain that had left the control state, and its peers 200.

**Cause.** A missing file was taken to mean that no entry has the outcome.

**Fix.** The index keeps the names of these files, and rebuilds a missing one from the entries.
Scanning the entries for every absent name would cost a full scan for every unknown id and every new outcome.

**Test.** The case `deleted` of `test_corrupt_outcome_files_are_rebuilt_when_they_are_read` in `tests/storage/test_outdated_and_corrupt_indexes.py`.

**Cost.** One name in memory for each finished retrain (not measured). A file that is lost while the replica is stopped is [another bug](outcome-file-lost-while-stopped-answers-404.md).
