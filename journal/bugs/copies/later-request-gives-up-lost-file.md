# A later request made a failover give up a lost file

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** A retrain was delayed by a lost file. After a client's retry, or another model's candidate, a restart of the leader published 75% of the rows
at coverage 1.

**Cause.** A request gave up a lost file if the registration was older than that request. A retry raises the running retrain's `request_revision`, and all
retrains of a snapshot share one stored registration.

**Fix.** The registration must be older than the attempt's first request, which a retry does not change. It keeps the files that a request has given up,
with that request's revision, and they stay lost for every earlier retrain and its follow-ups.

**Failed attempt.** I first let no request give up a file while an earlier retrain of the snapshot was unfinished. That
[missed a finished partial retrain](follow-up-completes-partial-model.md), and [made two delayed models block each other](two-models-keep-lost-file.md).

**Test.** `test_repeated_request_gives_up_no_lost_file` and `test_lost_files_stay_lost_for_the_retrains_before_the_request_that_gives_them_up` in
`tests/training/test_shard_disks.py`.

**Cost.** Two more fields in each stored registration. The time was not measured.
