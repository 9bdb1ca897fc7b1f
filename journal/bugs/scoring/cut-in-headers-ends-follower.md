# A connection that was cut inside the headers ended `follow_models`

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** The generator raised `DetnewtonError`: the response is not a valid Model.
- **Cause:** `http.client` takes the end of the stream for the end of the headers, and returns status 200 with an empty body.
- **Fix:** An empty response without a length or chunks is a failure of that replica, so the request fails over.
- **Test:** `tests/client/test_confirmation.py`: `test_response_that_is_cut_at_any_byte_fails_over`.
- **Cost:** None.
