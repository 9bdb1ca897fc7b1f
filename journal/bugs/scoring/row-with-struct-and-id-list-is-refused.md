# One row was refused if its scalars were struct fields and it had a list of ids

- **Found by:** a model that wrote none of the code, testing clients and scoring.
- **Symptom:** `InputError`: the column must have 1 rows, got 2.
- **Cause:** Only exact keys of the mapping were searched for a scalar.
- **Fix:** Struct fields and names in another case are searched too.
- **Test:** `tests/ids/test_loading_and_scoring.py`: `test_one_row_may_have_structs_vector_elements_and_a_sparse_matrix`.
- **Cost:** None for exact keys.
