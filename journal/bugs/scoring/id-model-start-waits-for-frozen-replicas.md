# An id model's start during an outage took up to 15 s instead of 4

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** With four of five replicas frozen, clients with `allow_unconfirmed` started after 3 to 15 s.
- **Cause:** The download tried the replicas in the random order of the polls, for 3 s each.
- **Fix:** The file of an unconfirmed model is requested first from the replica that sent its JSON.
- **Test:** `tests/client/test_confirmation.py`: `test_unconfirmed_start_downloads_from_the_replica_that_answered`.
- **Cost:** None.
