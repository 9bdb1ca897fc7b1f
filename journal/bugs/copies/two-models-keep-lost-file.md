# Two delayed models kept each other from giving up a file

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** Each was cancelled and submitted again in turn, and both stayed delayed.

**Cause.** No request could give up a file while an earlier retrain of the snapshot was unfinished, and one always was.

**Fix.** That rule is gone: [a file is given up only for the request and later ones](later-request-gives-up-lost-file.md).

**Test.** `test_lost_files_stay_lost_for_the_retrains_before_the_request_that_gives_them_up` in `tests/training/test_shard_disks.py`, where another model publishes beside a delayed one.

**Cost.** None.
