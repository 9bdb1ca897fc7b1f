# A later request made a failover give up a lost file

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** A retrain was delayed by a lost file. After a client's retry, or another model's candidate, a restart of the leader published 75% of the rows
at coverage 1.

**Cause.** A request gave up a lost file if the registration was older than that request. A retry raises the running retrain's `request_revision`, and all
retrains of a snapshot share one stored registration.

**Fix.** The registration must be older than every unfinished retrain on that snapshot, by `queue_position`, which a retry keeps.

**Test.** `test_request_gives_up_no_file_that_an_unfinished_retrain_has_registered` in `tests/training/test_shard_disks.py`.

**Cost.** A candidate waits with the delayed retrain, until that ends and the candidate is submitted again. The time was not measured.
