# Invalid files starved the profile round's queue

A model that wrote none of the code found it, testing retrains. With 20 corrupt files of 240, the retrain stayed delayed
below 50% coverage while every worker was idle.

**Cause.** A failed split returns to the head of the queue, where a worker examines 16 candidates. Other rounds remove
invalid splits by excluding them, but the profile round did not.

**Fix.** The profile round [excludes splits](encoded-window-waits-for-snapshot-on-no-worker.md) as the others do.

**Tests.** `test_invalid_files_do_not_starve_the_profile_round` in `tests/training/test_bad_files.py`.

**Cost.** None known. The reproduction publishes after 5 s.
