# A cross scored the cell 1 of a boolean column as unseen

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** The same rows scored 0.21 and 0.79 as booleans, and 0.50 as int8.
- **Cause:** The cross used the identity of text, while the feature used its own type.
- **Fix:** A crossed feature's `id_type` follows the feature, and a boolean column of ids has the type `number`. A column that was
  stored as numbers keeps its keys and format version 5.
- **Test:** `tests/ids/test_id_types.py`: `test_crossed_feature_has_the_type_of_that_feature`.
- **Cost:** If the column was stored as booleans or text, the model has format version 6, and the cross starts cold once.
