# Distinct binary ids shared one coefficient

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** The 8-byte integers 1 and 256 were one id, and 10 and 32 were missing cells, without a message.
- **Cause:** Bytes that were valid UTF-8 had the identity of text, which strips NUL and space bytes.
- **Fix:** A binary column has the `id_type` `binary`, under which every byte counts. Stored models keep their keys. See
  [id-keys.md](../../decisions/id-keys.md).
- **Test:** `tests/ids/test_id_types.py`: `test_every_form_of_a_column_scores_as_the_trained_one`. `test_stored_id_models.py` and
  `test_mixed_releases.py` cover the change of keys.
- **Cost:** Such a model has format version 6, which release 0.5.0 refuses, and these fields start cold once. Loading time was not
  measured.
