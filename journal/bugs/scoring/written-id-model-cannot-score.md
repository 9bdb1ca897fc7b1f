# `revert_model` returned an id model that could not score

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** `predict_proba` raised `InputError`, and advised loading a file that did not exist.
- **Cause:** Only reads downloaded the coefficient file. `promote_candidate`, `override_gate` and `reset_watermark` had the same
  omission.
- **Fix:** All four download it. If that fails, the error states that the write took effect.
- **Test:** `tests/client/test_confirmation.py`: `test_model_of_a_write_can_score`.
- **Cost:** These calls and their commands download 12 bytes for each id. Not measured.
