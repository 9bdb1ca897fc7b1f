# A damaged cache file was served as the confirmed model

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** One flipped bit in the `model.json` of `cache_directory` changed the intercept from -1.5 to -5.5. A new client of a
  healthy cluster returned it, as confirmed.
- **Cause:** The JSON had no checksum, and a replica's response was discarded if its version equalled the held one. Another
  deployment's model of that version passed in the same way.
- **Fix:** A replica's model replaces a held model of the same version that differs, in memory and on disk, and `follow_models`
  yields it. The cache stores a SHA-256 of the JSON, so that damage is also found during an outage. An entry of release 0.5.0 has
  none; it is accepted, and rewritten when a replica first answers. An I/O error other than a missing file no longer deletes an
  entry.
- **Test:** `tests/client/test_confirmation.py`: `test_long_lived_client_equals_a_new_one`,
  `test_cluster_replaces_a_cached_model_of_the_same_version`, `test_damaged_cache_is_not_served_during_an_outage`.
- **Cost:** A start from the cache verifies the cached files twice. Not measured.
