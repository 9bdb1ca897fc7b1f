# A follower confirmed a deleted model

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** A follower that started from its cache during an outage reported a deleted model as confirmed once the replicas
  answered. So did one that was polling during `model delete`.
- **Cause:** A 204 shows that no higher version exists. The client took it as proof that its own version was still published.
- **Fix:** A 204 carries the channel's version in `X-Detnewton-Channel-Version`, and extends a confirmation only if that is the
  held version. Otherwise the client reads the model again. It sends the same header in a poll, which the replica ends as soon as
  the channel falls below that version. With `cache_directory` the follower then raises `NotFoundError`, as the manual states;
  without, it is unconfirmed and waits, as a new client does.
- **Test:** `tests/client/test_confirmation.py`: `test_long_lived_client_equals_a_new_one`, `test_deletion_ends_a_held_poll`.
- **Cost:** Against a replica of release 0.5.0, one more read after each expired poll. Not measured.
