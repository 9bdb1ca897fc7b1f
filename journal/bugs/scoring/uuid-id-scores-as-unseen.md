# UUID ids scored as unseen when they arrived as text

- **Found by:** a model that wrote none of the code, testing tables.
- **Symptom:** A model from a Parquet UUID column scored the CSV export of the same rows from 0.44 to 0.49, instead of from 0.09
  to 0.87.
- **Cause:** The identity of the 16 bytes was their hexadecimal escape.
- **Fix:** A column of 16 fixed bytes has the `id_type` `uuid`, whose identity is the usual text. A model that was trained on text
  gives UUID cells that text too.
- **Test:** `tests/ids/test_id_types.py`: `test_every_form_of_a_column_scores_as_the_trained_one`,
  `test_every_spelling_of_a_uuid_is_one_id`.
- **Cost:** Such a model has format version 6, which release 0.5.0 refuses, and these fields start cold once. Text in such a
  column passes through Python once for each distinct cell. Not measured.
