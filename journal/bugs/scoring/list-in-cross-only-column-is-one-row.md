# A list of candidates in a cross-only column was scored as one row

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** Three ads beside one user's scalars gave one probability of 0.92, instead of an error.
- **Cause:** The model recorded `is_list` only for the columns of `ids`, and only mappings of one row were checked.
- **Fix:** The model records it for every column with an `id_type`. Every container and `predict` refuse several ids in a cell of
  any other such column. A model of release 0.5.0 lacks the fact, and scores as before.
- **Test:** `tests/ids/test_id_types.py`: `test_list_is_one_cell_only_if_training_had_lists`.
- **Cost:** None.
