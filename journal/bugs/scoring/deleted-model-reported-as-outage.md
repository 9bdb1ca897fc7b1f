# After `model delete`, a client reported an outage

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** `get_model()` of a client that had read the model raised `UnavailableError` after 30 s, on a healthy cluster.
- **Cause:** A 204 was retried as the answer of a lagging replica, although only a replica with a quorum sends it.
- **Fix:** After a 204, the other replicas are tried once, and then the read raises `NotFoundError`.
- **Test:** `tests/client/test_confirmation.py`: `test_long_lived_client_equals_a_new_one`.
- **Cost:** None.
