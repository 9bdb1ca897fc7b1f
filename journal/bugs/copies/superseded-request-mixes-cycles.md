# A superseded request's files were mixed into the next time

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** Without a root, a model had one shard's files of time 2 and another's of time 3.

**Cause.** Any request that ended without a publication gave up its files' time, also one that a later time had superseded while it waited for a shard.

**Fix.** A superseded request's files keep their time.

**Test.** `test_files_of_a_superseded_request_keep_their_time` in `tests/control/test_registrations.py`.

**Cost.** If unchanged files are submitted with a later time during their own retrain, the second request waits for new files or needs `--allow-older`.
