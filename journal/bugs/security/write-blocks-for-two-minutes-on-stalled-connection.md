# A write blocked for 120 s on one stalled connection

**Found by.** A model that wrote none of the code, testing the clients and the API.

**Symptom.** `revert_model` took 120.2 s on three healthy replicas, because the connection with its request had stalled.

**Cause.** The client took answers to its probes, on other connections, as proof that the write was in progress.

**Fix.** An unanswered write is sent again on another connection after one and two thirds of `timeout_seconds`, and the first
answer counts. All copies carry the same revision. A shorter timeout would have failed slow submissions, which read every
file's footer.

**Tests.** `test_repeats_a_write_whose_connection_stalls_while_the_replica_answers_probes` in `tests/client/test_client.py`.

**Cost.** A write that takes over 20 s reaches the leader three times.
