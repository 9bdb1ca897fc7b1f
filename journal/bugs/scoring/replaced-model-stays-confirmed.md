# A replaced model stayed confirmed while its successor could not be downloaded

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** `is_model_confirmed()` was true for 33 s of an outage that began with the download of the next coefficient file.
- **Cause:** The response's JSON confirmed the client, before it held that model.
- **Fix:** Confirmation is set together with the held model. A response with another model limits it to `request_timeout_seconds`,
  and any error of a read clears it.
- **Test:** `tests/client/test_confirmation.py`: `test_replaced_model_is_unconfirmed_during_a_failing_download`.
- **Cost:** A client is unconfirmed during a download that takes over `request_timeout_seconds`.
