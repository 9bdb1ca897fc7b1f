# Deleting `cache_directory` does not end a client's `NotFoundError` (open)

**Found by** a model that wrote none of the code, testing clients.

**Symptom.** A client with another deployment's cache raises `NotFoundError`, and advises deleting the directory. The same client raises it again afterwards.

**Cause.** It has loaded the cached version, and never goes below a version that it holds.

**Not tried.** Forgetting that version needs a record of whether any thread has returned it. The error and the manual now also ask for a new client.

**Test.** `test_deleting_another_deployments_cache_ends_the_error` in `tests/client/test_confirmation.py` is an expected failure.
