# A learner that etcd rejected hid a voter from the start rule

A model that wrote none of the code found it, letting two of five replicas rejoin through different voters. A later restart called an intact voter a former member, and all replicas answered 503.

**Cause.** etcd commits a membership change before it validates it, so the log's replay repeats that validation. It lacked the limit of one learner, kept the rejected member, and then skipped the real one for its equal URL.

**Fix.** The replay has that condition.

**Test.** `test_replayed_voters_equal_those_of_etcd_after_accepted_and_rejected_changes` in `tests/storage/consensus/test_log_reader.py` compares it with a real member after each of 80 seeded changes.

**Cost.** None.
