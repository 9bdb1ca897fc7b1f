# `predict` scored a list in a CSV file as one unseen id

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** pandas writes `['k1' 'k3']`. That cell added 0 to the margin, without a message.
- **Cause:** A CSV cell is always one id, although the model records that the column held lists.
- **Fix:** In a column of lists with an `id_type`, a CSV cell in square brackets is refused. A model of release 0.5.0 scores as
  before.
- **Test:** `tests/ids/test_id_types.py`: `test_list_that_was_written_to_csv_is_refused`.
- **Cost:** One pattern match for each such cell. Not measured.
