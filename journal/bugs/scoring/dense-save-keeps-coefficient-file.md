# Saving a dense model over an id model left the coefficient file

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** The replaced `ids-*.bin` stayed, and no later save removed it.
- **Cause:** The replaced JSON was read only if the new model had ids.
- **Fix:** It is always read.
- **Test:** `tests/ids/test_loading_and_scoring.py`: `test_saving_a_dense_model_removes_the_replaced_file`.
- **Cost:** One more read of the replaced JSON. Not measured.
