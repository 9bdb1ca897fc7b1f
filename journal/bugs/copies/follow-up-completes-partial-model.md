# A follow-up declared a partial model complete

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** A model had coverage 0.966 without a lost file. After another model's candidate and a failover, a follow-up published the same rows at coverage 1.

**Cause.** The candidate gave the file up in the shared registration. Only unfinished retrains were protected from that.

**Fix.** [A file is given up only for the request and later ones](later-request-gives-up-lost-file.md).

**Test.** `test_lost_files_stay_lost_for_the_retrains_before_the_request_that_gives_them_up` in `tests/training/test_shard_disks.py`.

**Cost.** None beyond that fix's.
