# After a failover, a standby supplied the files from before a requested correction

**Suspected by** a model that read the code, and reproduced on real processes. The request for a correction joined a delayed retrain while the designated
worker's listing hung. The replica restarted, that worker stopped, and the standby's earlier rows were published. With bounds instead of exact sizes,
the registration of another shard hid the bug.

**Cause.** Only the runner's memory required a new listing after the request. A worker repeats the attempt's last listing to a new leader, which took
it for one since the request.

**Fix.** If a request has joined the attempt, a listing counts only once its worker has answered a request for another, unless the stored registration is already that recent.

**Test.** `test_listing_that_is_repeated_to_a_new_leader_does_not_answer_a_joined_request` in `tests/training/test_registrations.py`.

**Cost.** One more listing by each designated worker when such an attempt resumes (not measured).
