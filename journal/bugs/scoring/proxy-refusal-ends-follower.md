# A proxy's 408 or 429 ended `follow_models`

- **Found by:** a model that wrote none of the code, reading the client.
- **Symptom:** A scripted replica's 429 raised `DetnewtonError` from the generator.
- **Cause:** Only statuses from 500 were retried.
- **Fix:** 408 and 429 are retried too.
- **Test:** `tests/client/test_confirmation.py`: `test_follower_outlasts_the_refusals_of_a_proxy`.
- **Cost:** None.
