# `get_model()` reported an outage if its version was pruned before the download

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** `UnavailableError` on a healthy cluster, when a publication and a prune fell between the JSON and the coefficient
  file.
- **Cause:** The read was not repeated.
- **Fix:** The channel is read again while its version rises.
- **Test:** `tests/client/test_confirmation.py`: `test_read_continues_with_the_successor_of_a_pruned_version`.
- **Cost:** None.
